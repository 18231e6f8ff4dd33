package io.revmirror.client.internal.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.revmirror.client.CommitResult;
import io.revmirror.client.Keyspace;
import io.revmirror.client.ReadResult;
import io.revmirror.client.RejectedException;
import io.revmirror.client.RevmirrorException;
import io.revmirror.client.TransactionOptions;
import io.revmirror.client.UnavailableException;
import io.revmirror.client.internal.Futures;
import io.revmirror.client.internal.cluster.NodeLink;
import io.revmirror.client.internal.support.Timeouts;
import io.revmirror.engine.model.Keys;
import io.revmirror.engine.model.PrefixEntry;
import io.revmirror.engine.model.TransactionId;
import io.revmirror.protocol.ErrorCode;
import io.revmirror.protocol.read.KeyspacesReply;
import io.revmirror.protocol.read.KeyspacesRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Creates, drops and lists keyspaces. Each node prepares one by itself, so a list asks them all.
 */
final class KeyspaceOperations {
  private static final long REPLY_TIMEOUT_NANOS = MILLISECONDS.toNanos(2500);
  private static final long POLL_INTERVAL_NANOS = MILLISECONDS.toNanos(50);

  private final AbstractClient client;

  KeyspaceOperations(AbstractClient client) {
    TransactionScope.requireOutsideBody();
    this.client = client;
  }

  @SuppressWarnings("NullAway") // NullAway ignores the @Nullable type argument of CommitResult.
  CommitResult<@Nullable Void> createKeyspace(TransactionOptions options, String prefix) {
    try {
      return PrefixEntries.putEntry(
          client, options, PrefixEntry.ofKeyspace(Keys.fromString(prefix)));
    } catch (RejectedException e) {
      if (e.getCode() == ErrorCode.PERMISSION_DENIED) {
        ReadResult<List<Keyspace>> keyspaces = listKeyspaces();
        if (findKeyspace(keyspaces, prefix).isPresent()) {
          return new CommitResult<@Nullable Void>(
              null, keyspaces.revision(), TransactionId.NONE, 1);
        }
      }
      throw e;
    }
  }

  CommitResult<@Nullable Void> dropKeyspace(TransactionOptions options, String prefix) {
    return PrefixEntries.putEntry(
        client, options, PrefixEntry.ofDropped(PrefixEntry.Kind.KEYSPACE, Keys.fromString(prefix)));
  }

  ReadResult<List<Keyspace>> listKeyspaces() {
    long deadlineNanos = getNanoTime() + client.getContext().getConfig().readTimeoutNanos();
    while (true) {
      ClientComponents components = client.getComponents();
      List<KeyspacesReply> replies =
          Futures.joinFuture(
              components
                  .context()
                  .<List<KeyspacesReply>>callOnLoop(result -> askNodes(components, result)));
      if (!replies.isEmpty()) {
        ReadResult<List<Keyspace>> keyspaces = mergeReplies(replies);
        Futures.joinFuture(components.backend().makeVisible(keyspaces.revision(), 0));
        return keyspaces;
      }
      if (!tryDelayPoll(deadlineNanos)) {
        throw Futures.joinFuture(
            components
                .context()
                .<RevmirrorException>callOnLoop(
                    result -> result.complete(components.cluster().createNoQuorumFailure())));
      }
    }
  }

  Keyspace waitForKeyspace(String prefix, Duration timeout) {
    long deadlineNanos = getNanoTime() + Timeouts.toTimeoutNanos("timeout", timeout);
    while (true) {
      UnavailableException failure;
      try {
        Keyspace keyspace =
            findKeyspace(listKeyspaces(), prefix)
                .orElseThrow(
                    () ->
                        new RejectedException(
                            ErrorCode.KEYSPACE_NOT_FOUND,
                            "no keyspace that this identity may read has the prefix '%s'"
                                .formatted(prefix)));
        if (keyspace.isReady()) {
          return keyspace;
        }
        failure =
            new UnavailableException(
                ErrorCode.NOT_READY,
                "keyspace '%s' is %d%% prepared".formatted(prefix, keyspace.progressPercent()));
      } catch (UnavailableException e) {
        failure = e;
      }
      if (!tryDelayPoll(deadlineNanos)) {
        throw failure;
      }
    }
  }

  private boolean tryDelayPoll(long deadlineNanos) {
    if (getNanoTime() - deadlineNanos >= 0 || Thread.currentThread().isInterrupted()) {
      return false;
    }
    Futures.joinFuture(client.getContext().startDelay(POLL_INTERVAL_NANOS));
    return true;
  }

  private long getNanoTime() {
    return client.getContext().getNanoTime();
  }

  private static Optional<Keyspace> findKeyspace(ReadResult<List<Keyspace>> list, String prefix) {
    return list.value().stream().filter(keyspace -> keyspace.prefix().equals(prefix)).findAny();
  }

  /** Completes {@code result} with the replies, once each node has replied or failed. */
  private static void askNodes(
      ClientComponents components, CompletableFuture<List<KeyspacesReply>> result) {
    RuntimeException accessFailure = components.cluster().findAccessFailure();
    if (accessFailure != null) {
      result.completeExceptionally(accessFailure);
      return;
    }
    List<KeyspacesReply> replies = new ArrayList<>();
    CompletableFuture<?>[] calls =
        components.cluster().rankNodes(0).stream()
            .map(NodeLink::getConnection)
            .map(
                connection ->
                    connection
                        .call(new KeyspacesRequest(), KeyspacesReply.class, REPLY_TIMEOUT_NANOS)
                        .thenAccept(
                            reply -> {
                              if (components
                                  .cluster()
                                  .tryRecordRevision(connection, reply.revision())) {
                                replies.add(reply);
                              }
                            }))
            .toArray(CompletableFuture[]::new);
    Futures.addCallback(CompletableFuture.allOf(calls), (_, _) -> result.complete(replies));
  }

  /** The newest reply decides which keyspaces exist. */
  private static ReadResult<List<Keyspace>> mergeReplies(List<KeyspacesReply> replies) {
    Map<byte[], List<KeyspacesReply.Entry>> entriesByPrefix = new TreeMap<>(Keys.ORDER);
    for (KeyspacesReply reply : replies) {
      for (KeyspacesReply.Entry entry : reply.keyspaces()) {
        entriesByPrefix.computeIfAbsent(entry.prefix(), _ -> new ArrayList<>()).add(entry);
      }
    }
    KeyspacesReply newest =
        Collections.max(replies, Comparator.comparingLong(KeyspacesReply::revision));
    List<Keyspace> keyspaces = new ArrayList<>();
    for (KeyspacesReply.Entry entry : newest.keyspaces()) {
      List<KeyspacesReply.Entry> entries = entriesByPrefix.getOrDefault(entry.prefix(), List.of());
      int majorityPercent =
          entries.stream()
              .map(KeyspacesReply.Entry::progressPercent)
              .sorted(Comparator.reverseOrder())
              .skip(replies.size() / 2)
              .findFirst()
              .orElse(0);
      keyspaces.add(
          new Keyspace(
              new String(entry.prefix(), UTF_8),
              entry.rowCount(),
              majorityPercent,
              entries.stream().mapToInt(KeyspacesReply.Entry::subscriberCount).sum()));
    }
    return new ReadResult<>(List.copyOf(keyspaces), newest.revision());
  }
}
