package io.revmirror.bench.driver.etcd;

import com.google.protobuf.ByteString;
import io.etcd.jetcd.api.KVGrpc;
import io.etcd.jetcd.api.KeyValue;
import io.etcd.jetcd.api.RangeRequest;
import io.etcd.jetcd.api.RangeResponse;
import io.etcd.jetcd.api.ResponseHeader;
import io.etcd.jetcd.api.TxnRequest;
import io.etcd.jetcd.api.TxnResponse;
import io.grpc.ChannelCredentials;
import io.grpc.ConnectivityState;
import io.grpc.InsecureChannelCredentials;
import io.grpc.ManagedChannel;
import io.grpc.TlsChannelCredentials;
import io.grpc.netty.NettyChannelBuilder;
import io.grpc.stub.StreamObserver;
import io.revmirror.protocol.Endpoint;
import io.revmirror.protocol.security.TlsConfig;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The gRPC channel to one etcd node, chosen at random and replaced by the next when it fails. */
public final class EtcdConnection implements AutoCloseable {
  /** Equal to the default commit timeout of Revmirror's client. */
  static final Duration COMMIT_TIMEOUT = Duration.ofSeconds(10);

  private static final Duration READ_TIMEOUT = Duration.ofMinutes(2);
  private static final int PAGE_ROW_COUNT = 50_000;

  private final List<ManagedChannel> channels;
  private int channelIndex;

  public EtcdConnection(String endpoints, @Nullable TlsConfig tls) {
    // A channel connects on first use.
    channels =
        Endpoint.parseList(endpoints).stream()
            .map(endpoint -> createChannelBuilder(endpoint, tls).build())
            .toList();
    channelIndex = new SplittableRandom().nextInt(channels.size());
  }

  public static NettyChannelBuilder createChannelBuilder(
      Endpoint endpoint, @Nullable TlsConfig tls) {
    ChannelCredentials credentials =
        tls == null ? InsecureChannelCredentials.create() : readCredentials(tls);
    return NettyChannelBuilder.forAddress(endpoint.host(), endpoint.port(), credentials)
        .directExecutor()
        .maxInboundMessageSize(Integer.MAX_VALUE);
  }

  private static ChannelCredentials readCredentials(TlsConfig tls) {
    try {
      return TlsChannelCredentials.newBuilder()
          .trustManager(tls.caFile().toFile())
          .keyManager(tls.certificateFile().toFile(), tls.keyFile().toFile())
          .build();
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  synchronized int getEndpointIndex() {
    return channelIndex;
  }

  synchronized ManagedChannel getChannel() {
    if (channels.get(channelIndex).getState(false) == ConnectivityState.TRANSIENT_FAILURE) {
      channelIndex = (channelIndex + 1) % channels.size();
    }
    return channels.get(channelIndex);
  }

  public CompletableFuture<TxnResponse> sendTxn(TxnRequest request) {
    CompletableFuture<TxnResponse> response = new CompletableFuture<>();
    KVGrpc.newStub(getChannel())
        .withDeadlineAfter(COMMIT_TIMEOUT)
        .txn(request, createObserver(response::complete, response::completeExceptionally));
    return response;
  }

  static <T> StreamObserver<T> createObserver(
      Consumer<T> onMessage, Consumer<Throwable> onFailure) {
    return new StreamObserver<>() {
      @Override
      public void onNext(T message) {
        onMessage.accept(message);
      }

      @Override
      public void onError(Throwable failure) {
        onFailure.accept(failure);
      }

      @Override
      public void onCompleted() {}
    };
  }

  public KVGrpc.KVBlockingStub createBlockingStub() {
    return KVGrpc.newBlockingStub(getChannel()).withDeadlineAfter(READ_TIMEOUT);
  }

  public RangeResponse readRange(RangeRequest.Builder request) {
    return createBlockingStub().range(request.build());
  }

  /** Returns the store's revision, by a linearizable read. */
  long readRevision() {
    return readHeader().getRevision();
  }

  ResponseHeader readHeader() {
    return readRange(RangeRequest.newBuilder().setKey(EtcdKeys.LOWEST_KEY)).getHeader();
  }

  /** Pages through a key range at {@code revision}. */
  void scanRange(ByteString fromKey, ByteString toKey, long revision, Consumer<KeyValue> visitor) {
    RangeRequest.Builder request =
        RangeRequest.newBuilder()
            .setKey(fromKey)
            .setRangeEnd(toKey)
            .setRevision(revision)
            .setLimit(PAGE_ROW_COUNT);
    while (true) {
      RangeResponse page = readRange(request);
      page.getKvsList().forEach(visitor);
      if (!page.getMore()) {
        return;
      }
      request.setKey(page.getKvsList().getLast().getKey().concat(EtcdKeys.LOWEST_KEY));
    }
  }

  @Override
  public void close() {
    channels.forEach(ManagedChannel::shutdownNow);
  }
}
