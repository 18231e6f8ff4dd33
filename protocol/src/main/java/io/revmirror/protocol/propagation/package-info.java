/** The messages of the revocation barrier; docs/revocation.md has its safety argument. */
package io.revmirror.protocol.propagation;
