package io.revmirror.protocol.snapshot;

import io.revmirror.protocol.Message;

/** A compressed chunk, which the receiver verifies against its manifest. */
public record ChunkReply(byte[] bytes) implements Message {}
