package io.revmirror.protocol.rpc;

import io.revmirror.protocol.Message;

/** Receives the events of an {@link RpcConnection} after its handshake, on its event loop. */
public interface RpcListener {
  /** Ignores all events. */
  RpcListener NONE = new RpcListener() {};

  /** Called for each message that is not a reply, in order with the replies. */
  default void onPush(RpcConnection connection, Message message) {}

  /** Called when {@link RpcConnection#isWritable()} has become true again. */
  default void onWritable(RpcConnection connection) {}

  /** Called once, also after a local close, and before the outstanding calls fail. */
  default void onClose(RpcConnection connection) {}
}
