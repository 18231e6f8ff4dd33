/** Which index entries a row belongs to: derivation for writes, and verification of a replica. */
package io.revmirror.server.index;
