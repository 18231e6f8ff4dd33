/**
 * Messages between consensus cores. The network may lose, delay, duplicate and reorder them, but
 * must not alter them, misreport their sender or deliver them to another node or cluster.
 */
package io.revmirror.raft.message;
