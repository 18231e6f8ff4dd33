/**
 * Drives the consensus core: peer connections, persistence, applying committed entries,
 * linearizable reads and snapshot installation. {@link io.revmirror.server.consensus.RaftDriver} is
 * the entry point.
 */
package io.revmirror.server.consensus;
