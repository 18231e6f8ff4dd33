/** The connection handshake, cluster topology and Raft traffic. */
package io.revmirror.protocol.cluster;
