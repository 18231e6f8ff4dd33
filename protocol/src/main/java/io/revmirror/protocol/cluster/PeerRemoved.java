package io.revmirror.protocol.cluster;

import io.revmirror.engine.codec.ByteWriter;
import io.revmirror.protocol.Message;

/**
 * Tells the recipient, from 0.7.0 on, that its removal from the cluster has committed. Its own log
 * may never show that, because the leader stops sending it entries.
 */
public record PeerRemoved() implements Message {
  @Override
  public void writeTo(ByteWriter writer) {}
}
