/**
 * The snapshot format, without I/O: compressed chunks and a manifest of their hashes. It serves as
 * checkpoint, Raft snapshot, mirror bootstrap and backup.
 */
package io.revmirror.engine.snapshot;
