package io.revmirror.client.internal.history;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.revmirror.client.internal.Failures;
import io.revmirror.client.internal.TransferTimeout;
import io.revmirror.engine.batch.ChangeBatch;
import io.revmirror.protocol.Endpoint;
import io.revmirror.protocol.ErrorCode;
import io.revmirror.protocol.Failure;
import io.revmirror.protocol.Message;
import io.revmirror.protocol.cluster.ClusterSelector;
import io.revmirror.protocol.cluster.Hello;
import io.revmirror.protocol.cluster.RevokedIdentities;
import io.revmirror.protocol.cluster.Topology;
import io.revmirror.protocol.cluster.Welcome;
import io.revmirror.protocol.read.DelayProbe;
import io.revmirror.protocol.read.Probe;
import io.revmirror.protocol.read.ProbeReply;
import io.revmirror.protocol.read.SkippedRange;
import io.revmirror.protocol.rpc.RpcConnection;
import io.revmirror.protocol.rpc.RpcException;
import io.revmirror.protocol.rpc.RpcListener;
import io.revmirror.protocol.runtime.Environment;
import io.revmirror.protocol.runtime.EventLoop;
import io.revmirror.protocol.stream.BatchFrame;
import io.revmirror.protocol.stream.Subscribe;
import io.revmirror.protocol.stream.Subscribed;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.SequencedSet;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Reads committed batches from one node at a time, without holding any data, and resumes on another
 * node when that one fails or cannot confirm that it is current. The stream has its own loop, so a
 * consumer that blocks only stops the reading of its socket.
 */
public final class BatchStream implements RpcListener, AutoCloseable {
  /**
   * When a probe was sent, the store had no commit after {@code revision}, and had reached {@code
   * term}.
   */
  public record Confirmation(long revision, long sendNanos, long term) {}

  private static final long CALL_TIMEOUT_NANOS = SECONDS.toNanos(3);
  private static final long UNAVAILABLE_TIMEOUT_NANOS = SECONDS.toNanos(30);
  private static final long PROBE_INTERVAL_MILLIS = 250;
  private static final long MAX_TRANSFER_IDLE_NANOS = SECONDS.toNanos(2);

  /** Permanent only in a majority: a minority may be foreign, or have an invalid certificate. */
  private static final Set<ErrorCode> MAJORITY_CODES =
      Set.of(ErrorCode.CLUSTER_MISMATCH, ErrorCode.UNAUTHENTICATED);

  private final Environment environment;
  private final EventLoop loop;
  private final LongConsumer onStart;
  private final Predicate<ChangeBatch> consumer;
  private final TransferTimeout transferTimeout = new TransferTimeout();
  private final CompletableFuture<@Nullable Void> completion = new CompletableFuture<>();
  private @Nullable UUID clusterId;
  private volatile long leaderTerm;
  private volatile long lastReplyNanos;
  private volatile long revision;
  private volatile OptionalLong historyHash = OptionalLong.empty();
  private boolean hasStarted;
  private boolean hasSubscribed;
  private volatile @Nullable Failure streamFailure;
  private volatile RevokedIdentities pushedRevocations = RevokedIdentities.NONE;
  private volatile @Nullable Confirmation confirmation;
  private String clientName = "watch";
  private LongSupplier progressSupplier = () -> revision;
  private Consumer<RevokedIdentities> revocationListener = _ -> {};

  /**
   * Creates a stream that ends when {@code consumer} returns false.
   *
   * @param afterRevision 0 for the current revision; the first batch may begin before it
   */
  public BatchStream(
      Environment environment,
      long afterRevision,
      LongConsumer onStart,
      Predicate<ChangeBatch> consumer) {
    this.environment = environment;
    this.loop = environment.createEventLoop("watch");
    this.revision = afterRevision;
    this.onStart = onStart;
    this.consumer = consumer;
  }

  /**
   * Starts the stream. The future completes when the consumer or {@link #close} ends it, and fails
   * if the consumer throws or no node can continue it without a gap.
   */
  public CompletableFuture<@Nullable Void> start(ClusterSelector selector) {
    return start(new StreamEndpoints(selector));
  }

  /** Like {@link #start(ClusterSelector)}, and records the members in {@code endpoints}. */
  public CompletableFuture<@Nullable Void> start(StreamEndpoints endpoints) {
    Thread.ofPlatform()
        .daemon()
        .name("revmirror-stream")
        .start(
            () -> {
              try {
                followStream(endpoints);
              } catch (InterruptedException | RuntimeException | Error e) {
                completion.completeExceptionally(e);
              } finally {
                loop.close();
              }
            });
    return completion;
  }

  /**
   * Sets the name and the revision that nodes show for this stream. Call it before {@link #start}.
   */
  public void reportProgress(String name, LongSupplier revisionSupplier) {
    clientName = name;
    progressSupplier = revisionSupplier;
  }

  /**
   * Makes the stream fail with {@code HISTORY_MISMATCH} unless {@code afterRevision} has {@code
   * expectedHash} in the store. Call it before {@link #start}.
   */
  public void requireHistoryHash(long expectedHash) {
    historyHash = OptionalLong.of(expectedHash);
  }

  /**
   * Sets who receives the revoked identities, before each batch and whenever the stream is current.
   * Call it before {@link #start}.
   */
  public void setRevocationListener(Consumer<RevokedIdentities> listener) {
    revocationListener = listener;
  }

  /** Returns the highest term in which a node knew a leader. */
  public long getLeaderTerm() {
    return leaderTerm;
  }

  /** Returns null before the first probe reply. */
  public @Nullable Confirmation getConfirmation() {
    return confirmation;
  }

  /** Ends the stream. The consumer is not running when this returns. */
  @Override
  public synchronized void close() {
    completion.complete(null);
  }

  private void followStream(StreamEndpoints endpoints) throws InterruptedException {
    selectCluster(endpoints);
    List<Endpoint> configured = new ArrayList<>(endpoints.getSelector().endpoints());
    Collections.shuffle(configured);
    SequencedSet<Endpoint> queue = new LinkedHashSet<>(configured);
    Map<Endpoint, RpcException> errors = new LinkedHashMap<>();
    for (long attemptCount = 1; !completion.isDone(); attemptCount++) {
      Endpoint endpoint = queue.removeFirst();
      long startRevision = revision;
      hasSubscribed = false;
      try {
        followNode(endpoint, endpoints);
        return;
      } catch (CompletionException | RpcException e) {
        if (hasSubscribed && (streamFailure == null || revision > startRevision)) {
          errors.clear(); // They predate a subscription that worked, so every node is tried again.
        } else {
          errors.put(endpoint, RpcException.from(e));
        }
      }
      List<Endpoint> known = endpoints.listEndpoints();
      queue.addAll(known);
      queue.addLast(endpoint);
      queue.retainAll(known);
      if (errors.keySet().containsAll(known)) {
        requireRetryable(errors, endpoints);
        errors.clear();
      }
      if (attemptCount % known.size() == 0) {
        Thread.sleep(PROBE_INTERVAL_MILLIS);
      }
    }
  }

  @Override
  public synchronized void onPush(RpcConnection connection, Message message) {
    if (completion.isDone() || !connection.isOpen()) {
      return;
    }
    if (message instanceof BatchFrame(ChangeBatch batch)) {
      transferTimeout.onBatch();
      try {
        if (historyHash.isPresent()) {
          ArchiveWriter.requireSuccessor(batch, revision, historyHash.getAsLong());
        }
        historyHash = OptionalLong.of(batch.getHistoryHash());
        revocationListener.accept(pushedRevocations);
        if (!consumer.test(batch)) {
          close();
        }
      } catch (RuntimeException | Error e) {
        completion.completeExceptionally(e);
      }
      revision = batch.getRevision();
      lastReplyNanos = environment.nanoTime(); // The time in the consumer is not an outage.
    } else if (message instanceof Failure failure) {
      streamFailure = failure;
    } else if (message instanceof RevokedIdentities revocations) {
      pushedRevocations = revocations;
    } else if (message instanceof Topology topology) {
      raiseLeaderTerm(topology);
    }
  }

  private void selectCluster(StreamEndpoints endpoints) {
    ClusterSelector selector = endpoints.getSelector();
    Map<Endpoint, RpcException> errors = new ConcurrentHashMap<>();
    Map<Endpoint, Welcome> answers =
        selector.collectAnswers(endpoint -> queryNode(endpoint, errors)).join();
    if (answers.isEmpty() && !endpoints.hasMembers()) {
      requireRetryable(errors, endpoints);
    }
    clusterId =
        selector
            .selectCluster(answers)
            .orElseThrow(
                () ->
                    Failures.fromCode(
                        errors.isEmpty() ? ErrorCode.CLUSTER_MISMATCH : ErrorCode.NO_QUORUM,
                        selector.describeAmbiguity(answers)));
    answers.values().forEach(this::raiseLeaderTerm);
  }

  private CompletableFuture<Welcome> queryNode(
      Endpoint endpoint, Map<Endpoint, RpcException> errors) {
    return openConnection(endpoint, RpcListener.NONE)
        .whenComplete(
            (connection, error) -> {
              if (error == null) {
                connection.close();
              } else {
                errors.put(endpoint, RpcException.from(error));
              }
            })
        .thenApply(RpcConnection::getWelcome);
  }

  private CompletableFuture<RpcConnection> openConnection(Endpoint endpoint, RpcListener listener) {
    Hello hello = Hello.forClient(clusterId, clientName);
    return RpcConnection.connect(
        environment.getNetwork(), loop, endpoint, hello, CALL_TIMEOUT_NANOS, listener);
  }

  private void raiseLeaderTerm(Welcome welcome) {
    if (welcome.clusterId().equals(clusterId)) {
      raiseLeaderTerm(welcome.topology());
    }
  }

  private synchronized void raiseLeaderTerm(Topology topology) {
    if (topology.leaderId() != 0) {
      leaderTerm = Math.max(leaderTerm, topology.term());
    }
  }

  /** Rejects a node whose term or revision is below one that this stream has seen. */
  private static void requireAtLeast(String name, long actual, long minimum) {
    if (actual < minimum) {
      throw new RpcException(
          ErrorCode.STALE,
          RpcException.Delivery.ANSWERED,
          "the node is at %s %d, but this watch has seen %d".formatted(name, actual, minimum));
    }
  }

  private void followNode(Endpoint endpoint, StreamEndpoints endpoints)
      throws InterruptedException {
    // A node pushes its revocations only if it has any, and before it answers a later probe.
    pushedRevocations = RevokedIdentities.NONE;
    RpcConnection connection = openConnection(endpoint, this).join();
    try {
      requireAtLeast("term", connection.getWelcome().topology().term(), leaderTerm);
      streamFailure = null;
      subscribe(endpoint, connection);
      hasSubscribed = true;
      while (!completion.isDone()) {
        Failure failure = streamFailure;
        if (failure != null) {
          throw new RpcException(failure.code(), RpcException.Delivery.ANSWERED, failure.message());
        }
        requireProgress(connection);
        endpoints.setMembers(endpoint, connection.getTopology());
        Thread.sleep(PROBE_INTERVAL_MILLIS);
      }
    } finally {
      endpoints.addMembers(connection.getTopology());
      if (connection.isReceivingMessage(Long.MAX_VALUE)) {
        transferTimeout.onTransferAborted(environment.nanoTime());
      }
      connection.close();
    }
  }

  /** Sends a probe, and tolerates its timeout if the reply is queued behind a large batch. */
  private void requireProgress(RpcConnection connection) {
    try {
      sendProbe(connection);
    } catch (CompletionException e) {
      if (RpcException.from(e).getCode() != ErrorCode.TIMEOUT
          || !connection.isReceivingMessage(MAX_TRANSFER_IDLE_NANOS)) {
        throw e;
      }
      lastReplyNanos = environment.nanoTime();
      if (!transferTimeout.isRunning(lastReplyNanos)) {
        throw e;
      }
    }
  }

  private void subscribe(Endpoint endpoint, RpcConnection connection) {
    ProbeReply reply = sendProbe(connection);
    long currentRevision = reply.revision();
    raiseLeaderTerm(connection.getWelcome());
    if (historyHash.isEmpty() && revision != 0) {
      requireUnambiguousRevision(endpoint);
    }
    if (!hasStarted) {
      if (revision > currentRevision && historyHash.isPresent()) {
        throw ArchiveWriter.createMismatchFailure(revision);
      }
      if (revision > currentRevision) {
        throw Failures.fromCode(
            ErrorCode.FUTURE_REVISION,
            "revision " + revision + " is above the current revision " + currentRevision);
      }
      if (revision == 0) {
        revision = currentRevision;
      }
      hasStarted = true;
      onStart.accept(revision);
    }
    if (historyHash.isEmpty() && revision == currentRevision) {
      historyHash = OptionalLong.of(reply.historyHash());
    }
    connection
        .call(
            new Subscribe(revision, 0, Subscribe.Mode.WATCH), Subscribed.class, CALL_TIMEOUT_NANOS)
        .join();
  }

  /**
   * Throws if {@code revision}, whose history hash is unknown, may name a lost commit. It uses its
   * own connection: after a {@link DelayProbe}, a node would take a blocked consumer for
   * congestion.
   */
  private void requireUnambiguousRevision(Endpoint endpoint) {
    RpcConnection connection = openConnection(endpoint, RpcListener.NONE).join();
    try {
      DelayProbe reply =
          connection.call(new DelayProbe(), DelayProbe.class, CALL_TIMEOUT_NANOS).join();
      if (SkippedRange.isAmbiguous(revision, reply.skippedRanges())) {
        throw Failures.fromCode(
            ErrorCode.HISTORY_MISMATCH, SkippedRange.describeAmbiguity(revision));
      }
    } finally {
      connection.close();
    }
  }

  private ProbeReply sendProbe(RpcConnection connection) {
    long sendNanos = environment.nanoTime();
    long minRevision = revision;
    Probe probe = new Probe(progressSupplier.getAsLong(), Probe.WATCHING, 0, 0);
    ProbeReply reply = connection.call(probe, ProbeReply.class, CALL_TIMEOUT_NANOS).join();
    if (hasStarted) {
      requireAtLeast("revision", reply.revision(), minRevision);
    }
    lastReplyNanos = environment.nanoTime();
    recordConfirmation(reply, sendNanos);
    return reply;
  }

  private synchronized void recordConfirmation(ProbeReply reply, long sendNanos) {
    if (completion.isDone()) {
      return;
    }
    if (reply.revision() == revision) {
      // An idle store sends no batch that would reveal another history.
      if (reply.historyHash() != historyHash.orElse(reply.historyHash())) {
        throw ArchiveWriter.createMismatchFailure(revision);
      }
      revocationListener.accept(pushedRevocations);
    }
    if (hasStarted || reply.revision() >= revision) {
      confirmation = new Confirmation(reply.revision(), sendNanos, leaderTerm);
    }
  }

  private void requireRetryable(Map<Endpoint, RpcException> errors, StreamEndpoints endpoints) {
    // A minority's refusal explains why a watch cannot start, but its code would end a backup.
    boolean prefersRefusal = !hasStarted && historyHash.isEmpty();
    RpcException error =
        Collections.max(
            errors.values(),
            Comparator.<RpcException, Boolean>comparing(
                    cause -> isPermanent(cause.getCode(), errors, endpoints))
                .thenComparing(cause -> MAJORITY_CODES.contains(cause.getCode()) == prefersRefusal)
                .thenComparing(cause -> cause.getDelivery() == RpcException.Delivery.ANSWERED));
    if (isPermanent(error.getCode(), errors, endpoints)
        || !hasStarted
        || environment.nanoTime() - lastReplyNanos > UNAVAILABLE_TIMEOUT_NANOS) {
      throw Failures.fromCode(error.getCode(), String.valueOf(error.getMessage()));
    }
  }

  private static boolean isPermanent(
      ErrorCode code, Map<Endpoint, RpcException> errors, StreamEndpoints endpoints) {
    return switch (code) {
      case COMPACTED, HISTORY_MISMATCH, PERMISSION_DENIED -> true;
      default ->
          MAJORITY_CODES.contains(code)
              && endpoints.matchesMajority(
                  endpoint ->
                      errors.containsKey(endpoint) && errors.get(endpoint).getCode() == code);
    };
  }
}
