package io.revmirror.protocol.commit;

import io.revmirror.protocol.FixedWidth;
import io.revmirror.protocol.Message;

/** A client session whose creation has committed. */
public record SessionOpened(@FixedWidth long sessionId) implements Message {}
