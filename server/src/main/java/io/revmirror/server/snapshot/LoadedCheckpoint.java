package io.revmirror.server.snapshot;

import io.revmirror.engine.Engine;
import io.revmirror.raft.model.SnapshotMetadata;

/**
 * The state that a node continues from.
 *
 * @param stateAttachment the replicated state outside the engine; empty for a new cluster
 */
public record LoadedCheckpoint(SnapshotMetadata metadata, Engine engine, byte[] stateAttachment) {}
