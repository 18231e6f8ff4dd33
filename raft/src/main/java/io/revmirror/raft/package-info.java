/**
 * The consensus core: Raft as a deterministic state machine without threads, clock or I/O. Start at
 * {@link io.revmirror.raft.RaftNode}; docs/consensus.md describes the protocol.
 */
package io.revmirror.raft;
