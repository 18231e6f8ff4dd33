/** The node's side of the revocation barrier; docs/architecture.md has its safety argument. */
package io.revmirror.server.propagation;
