package io.revmirror.protocol.snapshot;

import io.revmirror.protocol.Message;

/** A request that the snapshot service of a store node answers. */
public sealed interface SnapshotRequest extends Message
    permits ManifestRequest, AttachmentRequest, HoldRequest, ChunkRequest {}
