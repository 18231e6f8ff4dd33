package io.revmirror.protocol.wire;

import io.revmirror.protocol.Message;

/** A decoded message with the id that pairs a reply with its request. */
public record Frame(long requestId, Message message) {}
