package io.revmirror.client;

/**
 * Identifies a process to its clients. Clients that share an instance never read below a revision
 * that one of them has read or committed (P5, P6), and stay in one history of each cluster (P12).
 * By default all clients in a JVM share one; a test that runs several logical processes in one JVM
 * gives each its own.
 */
public final class RevisionFloor {}
