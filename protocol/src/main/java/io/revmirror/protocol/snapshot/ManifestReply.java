package io.revmirror.protocol.snapshot;

import io.revmirror.protocol.Message;

/** An encoded snapshot manifest, and whether the answering node is the leader. */
public record ManifestReply(byte[] bytes, boolean isLeader) implements Message {}
