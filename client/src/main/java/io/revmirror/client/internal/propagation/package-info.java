/** The caller's side of the revocation barrier; docs/revocation.md has its safety argument. */
package io.revmirror.client.internal.propagation;
