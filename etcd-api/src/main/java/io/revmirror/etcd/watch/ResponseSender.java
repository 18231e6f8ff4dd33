package io.revmirror.etcd.watch;

import com.google.protobuf.ByteString;
import io.netty.handler.codec.http2.Http2Error;
import io.revmirror.etcd.api.WatchResponse;
import io.revmirror.etcd.call.EtcdMessages;
import io.revmirror.etcd.call.Http2Call;
import io.revmirror.protocol.security.Identity;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Sends the responses of one stream and charges them to the {@link WatchMemory}. Confined to the
 * loop of the stream. Sending throws once the identity is revoked.
 */
final class ResponseSender {
  /** A stream with this many unsent bytes gets no further response. */
  private static final int MAX_UNSENT_BYTES = 32 << 10;

  /** The header of a response, and the buffers and callbacks that queue it. */
  private static final long RESPONSE_OVERHEAD_BYTES = 1 << 10;

  private final WatchContext context;
  private final Http2Call transport;
  private final Identity identity;
  private final Runnable onReady;
  private final AtomicLong unsentBytes = new AtomicLong();
  private long maxHeaderRevision;

  /** {@code onReady} runs on any thread when {@link #isReady} becomes true. */
  ResponseSender(WatchContext context, Http2Call transport, Identity identity, Runnable onReady) {
    this.identity = identity;
    this.context = context;
    this.transport = transport;
    this.onReady = onReady;
  }

  boolean isReady() {
    return unsentBytes.get() < MAX_UNSENT_BYTES;
  }

  /** Returns the highest revision that a response of this stream has named. */
  long getMaxHeaderRevision() {
    return maxHeaderRevision;
  }

  /** Sends a response without events. */
  void sendResponse(WatchResponse.Builder response, long revision) {
    context.store().requireNotRevoked(identity);
    Runnable releaseCharge =
        context
            .memory()
            .chargeResponse(
                this::evictStream, transport::isBeingRead, RESPONSE_OVERHEAD_BYTES, null);
    sendMessages(
        List.of(encodeResponse(response, revision)), RESPONSE_OVERHEAD_BYTES, releaseCharge);
  }

  /** Each header names its last event's revision, because some clients resume from the header. */
  void sendEvents(long watchId, EncodedEvents events) {
    context.store().requireNotRevoked(identity);
    long overheadBytes = RESPONSE_OVERHEAD_BYTES * events.fragments().size();
    EncodedEvents shared = context.memory().retainEvents(events);
    Runnable releaseCharge =
        context
            .memory()
            .chargeResponse(this::evictStream, transport::isBeingRead, overheadBytes, shared);
    List<EncodedEvents.Fragment> fragments = shared.fragments();
    List<ByteString> messages = new ArrayList<>();
    for (EncodedEvents.Fragment fragment : fragments) {
      WatchResponse.Builder response =
          WatchResponse.newBuilder()
              .setWatchId(watchId)
              .setFragment(messages.size() + 1 < fragments.size());
      messages.add(encodeResponse(response, fragment.lastRevision()).concat(fragment.bytes()));
    }
    sendMessages(messages, overheadBytes + events.getByteCount(), releaseCharge);
  }

  private ByteString encodeResponse(WatchResponse.Builder response, long revision) {
    maxHeaderRevision = Math.max(maxHeaderRevision, revision);
    return response
        .setHeader(EtcdMessages.createHeader(context.store(), revision))
        .build()
        .toByteString();
  }

  private void sendMessages(List<ByteString> messages, long byteCount, Runnable releaseCharge) {
    unsentBytes.addAndGet(byteCount);
    transport.sendMessages(
        messages,
        () -> {
          releaseCharge.run();
          long remainingBytes = unsentBytes.addAndGet(-byteCount);
          if (remainingBytes < MAX_UNSENT_BYTES && remainingBytes + byteCount >= MAX_UNSENT_BYTES) {
            onReady.run();
          }
        });
  }

  /**
   * gRPC clients report this code as {@code UNAVAILABLE}, after which etcd's resume their watchers.
   */
  private void evictStream() {
    transport.resetStream(Http2Error.REFUSED_STREAM);
  }
}
