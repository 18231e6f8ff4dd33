package io.revmirror.client.history;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.revmirror.client.ReadResult;
import io.revmirror.client.RejectedException;
import io.revmirror.client.Snapshot;
import io.revmirror.client.StoreClient;
import io.revmirror.client.TransactionOptions;
import io.revmirror.client.View;
import io.revmirror.client.admin.AdminClient;
import io.revmirror.client.admin.ClusterStatus;
import io.revmirror.client.history.model.ChangeSelection;
import io.revmirror.client.history.model.PendingRow;
import io.revmirror.client.history.model.RevertResult;
import io.revmirror.client.internal.Failures;
import io.revmirror.client.internal.Futures;
import io.revmirror.client.internal.admin.DefaultAdminProvider;
import io.revmirror.client.internal.history.Catalog;
import io.revmirror.client.internal.revert.RevertPlan;
import io.revmirror.client.internal.revert.RevertWriter;
import io.revmirror.client.internal.revert.StoreClock;
import io.revmirror.client.internal.sync.ChangeStream;
import io.revmirror.client.internal.sync.StreamListener;
import io.revmirror.engine.batch.ChangeBatch;
import io.revmirror.engine.model.IndexDefinition;
import io.revmirror.protocol.Endpoint;
import io.revmirror.protocol.ErrorCode;
import io.revmirror.protocol.cluster.ClusterSelector;
import io.revmirror.protocol.runtime.Environment;
import io.revmirror.protocol.runtime.SystemEnvironment;
import io.revmirror.protocol.security.TlsConfig;
import java.io.IOException;
import java.util.Collection;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Undoes selected changes on a live cluster, as ordinary guarded commits. A row gets back the value
 * that it had before its last uninterrupted sequence of selected changes. A row with any later
 * change is skipped, also if that change happens while the revert runs. So is a row that a later
 * commit may have revoked. A row whose earlier value has expired, or whose earlier lease has ended,
 * is deleted or stays absent.
 *
 * <p>The store cannot know which change grants a permission, and a revocation that finds its work
 * done writes nothing. So {@link #apply} restores only the rows that the caller has passed to
 * {@link #retainRows} or {@link #retainKeys}.
 *
 * <p>A revert is not atomic. After a failure, prepare and apply the same selection again. It holds
 * each selected key with two values on the heap. Methods block, and are for one thread at a time.
 */
public final class Revert implements AutoCloseable {
  private static final long POLL_INTERVAL_NANOS = MILLISECONDS.toNanos(5);

  private final RevertPlan plan;
  private final String reasonPrefix;
  private final Environment environment;
  private final StoreClient client;
  private final ChangeStream stream;
  private final StoreClock clock;
  private boolean isReviewed;
  private CompletableFuture<?> streamEnd = new CompletableFuture<>();

  private Revert(
      RevertPlan plan,
      String reasonPrefix,
      Catalog catalog,
      List<Endpoint> endpoints,
      @Nullable TlsConfig tlsConfig) {
    this.plan = plan;
    this.reasonPrefix = reasonPrefix;
    client =
        StoreClient.builder()
            .endpoints(endpoints)
            .expectedClusterId(catalog.clusterId())
            .tls(tlsConfig)
            .connect();
    clock = new StoreClock(() -> queryStatus(endpoints, tlsConfig, catalog.clusterId()));
    environment = SystemEnvironment.create(tlsConfig);
    stream =
        new ChangeStream(
            environment,
            new ClusterSelector(endpoints, catalog.clusterId()),
            catalog.findPosition(plan.getRevision()),
            "revert",
            null);
  }

  /**
   * Finds the rows to restore, without writing. It needs read access to all keys of the cluster
   * that {@code archive} is of, or of one that was recovered from it.
   *
   * @param selection must have a revision or a time at each end, so that a rerun selects the same
   *     changes
   * @param tlsConfig null for nodes on loopback without TLS
   */
  public static Revert prepare(
      BackupArchive archive,
      ChangeSelection selection,
      List<Endpoint> endpoints,
      @Nullable TlsConfig tlsConfig)
      throws IOException {
    ChangeSelection bounded = archive.addRevisionBounds(selection);
    if (bounded.getFirstRevision().isEmpty() || bounded.getLastRevision().isEmpty()) {
      throw new IllegalArgumentException("selection must have a revision or a time at each end");
    }
    long firstRevision = bounded.getFirstRevision().getAsLong();
    long lastRevision = bounded.getLastRevision().getAsLong();
    if (lastRevision < firstRevision) {
      throw new IllegalArgumentException(
          "the selected range has no commit: it lies between revisions %d and %d"
              .formatted(lastRevision, firstRevision));
    }
    String reasonPrefix = "revert of " + firstRevision + "-" + lastRevision + ".";
    Revert revert =
        new Revert(
            RevertPlan.readArchive(archive.getReader(), bounded, reasonPrefix),
            reasonPrefix,
            archive.getReader().catalog(),
            endpoints,
            tlsConfig);
    try {
      revert.catchUp(archive.getReader().catalog());
      return revert;
    } catch (RuntimeException e) {
      revert.close();
      throw e;
    }
  }

  /** Returns what {@link #apply} would do now, provided that the store accepts every value. */
  public RevertResult preview() {
    waitUntilCurrent();
    return plan.createResult(0);
  }

  /** Returns the rows that {@link #apply} would restore now, in key order. */
  public Stream<PendingRow> streamPendingRows() {
    waitUntilCurrent();
    return plan.streamPendingRows(client.read(View::listIndexes).value());
  }

  /** Treats the rows that would be skipped as {@code POSSIBLY_REVOKED} as pending. */
  public void includePossiblyRevokedRows() {
    plan.includePossiblyRevokedRows();
  }

  /**
   * Limits this revert to {@code reviewedRows}, which this or an earlier revert of the same
   * selection has listed. Any other row is skipped as {@code EXCLUDED}, and a reviewed row that has
   * changed since is still skipped as {@code CHANGED}.
   *
   * @throws IllegalArgumentException if the selection does not give a row's key, revision and
   *     restored value
   */
  public void retainRows(Collection<PendingRow> reviewedRows) {
    plan.retainRows(reviewedRows);
    isReviewed = true;
  }

  /**
   * Like {@link #retainRows}, for the rows with {@code rawKeys}.
   *
   * @throws IllegalArgumentException if the selection has no change of one of them
   */
  public void retainKeys(Collection<byte[]> rawKeys) {
    plan.retainKeys(rawKeys);
    isReviewed = true;
  }

  /**
   * Restores the retained rows. Each commit's reason is {@code revert of FIRST-LAST.} followed by
   * that of {@code options}.
   *
   * @param progressListener receives the number of rows processed so far, on the calling thread. An
   *     exception from it ends the revert and propagates.
   * @throws IllegalStateException if neither {@link #retainRows} nor {@link #retainKeys} was called
   */
  public RevertResult apply(TransactionOptions options, LongConsumer progressListener) {
    if (!isReviewed) {
      throw new IllegalStateException(
          "a revert can undo a revocation that wrote nothing; pass the reviewed rows to retainRows, or their keys to retainKeys, before apply");
    }
    TransactionOptions commitOptions =
        options.withReason((reasonPrefix + " " + options.getReason()).strip());
    waitUntilCurrent();
    long revision =
        new RevertWriter(client, commitOptions, plan, this::requireOpenStream)
            .writeRows(
                rowCount -> {
                  requireOpenStream();
                  progressListener.accept(rowCount);
                });
    return plan.createResult(revision);
  }

  @Override
  public void close() {
    stream.close();
    client.close();
    environment.close();
  }

  /**
   * Reads the commits after the backup from the cluster, or compares rows if it has dropped them.
   */
  private void catchUp(Catalog catalog) {
    try {
      startStream();
    } catch (RejectedException e) {
      if (e.getCode() != ErrorCode.COMPACTED) {
        throw e;
      }
      catalog.requirePosition(
          plan.getRevision(),
          "read the earlier values with history or export, and write back the reviewed ones");
      try (Snapshot snapshot = client.pinSnapshot()) {
        plan.compareRows(snapshot);
      }
      startStream();
    }
  }

  private void startStream() {
    CompletableFuture<Long> start = new CompletableFuture<>();
    StreamListener listener =
        new StreamListener() {
          @Override
          public boolean onBatch(ChangeBatch batch) {
            plan.applyBatch(batch);
            return true;
          }

          // Before this, an idle store of another history would look like the backup's.
          @Override
          public void onConfirmed(long nanos) {
            start.complete(nanos);
          }
        };
    streamEnd = stream.follow(plan.getRevision(), plan.getHistoryHash(), listener).getCompletion();
    Futures.joinFuture(CompletableFuture.anyOf(start, streamEnd));
    waitUntilCurrent();
  }

  private void waitUntilCurrent() {
    ReadResult<List<IndexDefinition>> indexes = client.readFresh(View::listIndexes);
    while (plan.getRevision() < indexes.revision()) {
      requireOpenStream();
      LockSupport.parkNanos(POLL_INTERVAL_NANOS);
    }
    plan.applyExpiries(indexes.value(), clock);
  }

  private static ClusterStatus queryStatus(
      List<Endpoint> endpoints, @Nullable TlsConfig tlsConfig, UUID clusterId) {
    try (AdminClient admin =
        new DefaultAdminProvider().createClient(endpoints, tlsConfig, clusterId)) {
      return Futures.joinFuture(admin.getStatus());
    }
  }

  private void requireOpenStream() {
    if (streamEnd.isDone()) {
      Futures.joinFuture(streamEnd);
      throw Failures.createClosedFailure();
    }
  }
}
