/** The messages of the revocation barrier; docs/architecture.md has its safety argument. */
package io.revmirror.protocol.propagation;
