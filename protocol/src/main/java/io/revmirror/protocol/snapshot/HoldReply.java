package io.revmirror.protocol.snapshot;

import io.revmirror.protocol.Message;

/** Says whether the answering node can serve chunks of the held snapshot, and its role. */
public record HoldReply(boolean hasSnapshot, boolean isLeader) implements Message {}
