package io.revmirror.server.snapshot;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.revmirror.engine.Engine;
import io.revmirror.engine.disk.DiskTasks;
import io.revmirror.engine.model.IndexCatalog;
import io.revmirror.engine.model.Scope;
import io.revmirror.engine.snapshot.SnapshotManifest;
import io.revmirror.protocol.Endpoint;
import io.revmirror.protocol.ErrorCode;
import io.revmirror.protocol.Failure;
import io.revmirror.protocol.Message;
import io.revmirror.protocol.WireVersion;
import io.revmirror.protocol.runtime.Connection;
import io.revmirror.protocol.runtime.Environment;
import io.revmirror.protocol.runtime.EventLoop;
import io.revmirror.protocol.security.Identity;
import io.revmirror.protocol.security.Role;
import io.revmirror.protocol.snapshot.AttachmentRequest;
import io.revmirror.protocol.snapshot.ChunkRedirect;
import io.revmirror.protocol.snapshot.ChunkReply;
import io.revmirror.protocol.snapshot.ChunkRequest;
import io.revmirror.protocol.snapshot.ClientPing;
import io.revmirror.protocol.snapshot.HoldReply;
import io.revmirror.protocol.snapshot.HoldRequest;
import io.revmirror.protocol.snapshot.ManifestReply;
import io.revmirror.protocol.snapshot.ManifestRequest;
import io.revmirror.protocol.snapshot.SnapshotRequest;
import io.revmirror.protocol.transfer.BandwidthBudget;
import io.revmirror.protocol.transfer.QueueMonitor;
import io.revmirror.server.state.LeaseSection;
import io.revmirror.server.stream.RetentionHolds;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Serves this node's checkpoints to mirrors, other nodes and backups. Each chunk is verified when
 * it is read; a damaged checkpoint is withdrawn and written again from memory. State is confined to
 * the storage loop; public methods are thread-safe.
 */
public final class SnapshotService {
  private static final Logger LOGGER = LoggerFactory.getLogger(SnapshotService.class);
  private static final long PING_INTERVAL_NANOS = MILLISECONDS.toNanos(5);

  /** Lets healthy mirrors overtake one that passes nothing on; in front it costs an extra copy. */
  private static final long FAILING_PEER_DELAY_NANOS = MILLISECONDS.toNanos(500);

  /** A larger attachment is sent in parts of this size, because it may exceed a frame. */
  private static final int ATTACHMENT_PART_BYTES = 1 << 20;

  /** The same for the rest of a manifest, which is encoded again for each part. */
  private static final int MANIFEST_PART_BYTES = 8 << 20;

  /** About 100 small commits a second. Below it, a leader serves downloads like a follower. */
  private static final double MIN_BUSY_LOG_BYTES_PER_SECOND = 32_000;

  private final Environment environment;
  private final CheckpointStore store;
  private final RetentionHolds holds;
  private final EventLoop loop;
  private final Executor readers;
  private final Runnable onDamage;
  private final PeerFailures peerFailures;
  private final PeerTracker peerTracker;
  private final BandwidthBudget budget;
  private final QueueMonitor<Connection> clientMonitor;
  private final ChunkQueue queue;
  private final AtomicLong servedBytes = new AtomicLong();
  private volatile boolean isLeader;
  private volatile boolean isLogBusy = true;

  public SnapshotService(
      Environment environment,
      CheckpointStore store,
      RetentionHolds holds,
      EventLoop loop,
      Executor readers,
      BandwidthBudget budget,
      Runnable onDamage) {
    this.environment = environment;
    this.store = store;
    this.holds = holds;
    this.loop = loop;
    this.readers = readers;
    this.budget = budget;
    clientMonitor = new QueueMonitor<>(environment::nanoTime, PING_INTERVAL_NANOS, budget);
    clientMonitor.sendPings(
        loop, client -> client.send(Connection.PUSH_REQUEST_ID, new ClientPing()));
    this.onDamage = onDamage;
    this.peerFailures = new PeerFailures(environment::nanoTime);
    this.peerTracker = new PeerTracker(environment, peerFailures);
    this.queue = new ChunkQueue(environment, loop, budget, this::serveRequest);
  }

  /**
   * Answers {@code request}. The caller has checked that the sender may read the scope of a
   * manifest, and its leases.
   *
   * @param accessCheck returns a refusal or null. It runs again before a chunk is sent.
   */
  public void handleRequest(
      Connection connection,
      long requestId,
      SnapshotRequest request,
      Supplier<@Nullable Failure> accessCheck) {
    Failure refusal = accessCheck.get();
    if (refusal != null) {
      connection.send(requestId, refusal);
      return;
    }
    switch (request) {
      case ManifestRequest manifestRequest ->
          connection.send(requestId, findManifest(connection, manifestRequest));
      case AttachmentRequest attachmentRequest ->
          connection.send(
              requestId, findAttachmentPart(connection.getIdentity(), attachmentRequest));
      case HoldRequest(long revision, List<Endpoint> failedPeers) -> {
        Endpoint reporter = connection.getRemoteEndpoint();
        failedPeers.forEach(peer -> loop.execute(() -> peerFailures.addReport(peer, reporter)));
        holds.renewHold(revision);
        // The leader is the last source, and a download without any starts again.
        boolean canServe =
            store.findByRevision(revision) != null && (isLeader || !queue.isStalled());
        connection.send(requestId, new HoldReply(canServe, isLastResort()));
      }
      case ChunkRequest chunkRequest ->
          loop.execute(
              () ->
                  admitRequest(
                      new QueuedChunkRequest(
                          connection,
                          requestId,
                          chunkRequest,
                          environment.nanoTime(),
                          accessCheck)));
    }
  }

  /** Returns the budget for chunks and history, which needs this node's round trips. */
  public BandwidthBudget getBudget() {
    return budget;
  }

  /** Pings to reading clients cross queues that those between nodes do not. */
  public QueueMonitor<Connection> getClientMonitor() {
    return clientMonitor;
  }

  /** Returns the keyspaces of the snapshot that new downloads get. */
  public Scope getServedKeyspaces() {
    Checkpoint checkpoint = store.findNewest();
    return checkpoint == null ? Scope.NONE : checkpoint.getManifest().keyspaceTable().keyspaces();
  }

  /** Returns the progress of the checkpoint that is being written, from 0 to 99. */
  public int estimateCheckpointPercent() {
    return store.getWritePercent();
  }

  public void setLeader(boolean isLeader) {
    this.isLeader = isLeader;
  }

  public void setLogRate(double bytesPerSecond) {
    isLogBusy = bytesPerSecond >= MIN_BUSY_LOG_BYTES_PER_SECOND;
  }

  /** Returns the chunk bytes that this node has sent since it started. */
  public long getServedBytes() {
    return servedBytes.get();
  }

  /** Returns whether this node serves only the downloads that no other node can. */
  private boolean isLastResort() {
    return isLeader && (isLogBusy || queue.isStalled());
  }

  private Message findManifest(Connection connection, ManifestRequest request) {
    boolean isForNode = request.minLogIndex() > 0;
    if (isForNode && !connection.getIdentity().hasRole(Role.NODE)) {
      return new Failure(
          ErrorCode.PERMISSION_DENIED, "only store nodes may request a checkpoint by log index");
    }
    Checkpoint checkpoint =
        request.offset() == 0 ? store.findNewest() : store.findByRevision(request.minRevision());
    SnapshotManifest manifest =
        checkpoint != null ? checkpoint.getManifest() : createEmptyManifest();
    long logIndex = checkpoint != null ? checkpoint.logIndex() : 0;
    if (manifest.revision() < request.minRevision()
        || logIndex < request.minLogIndex()
        || (checkpoint == null && store.hasDamagedCheckpoint())) {
      return new Failure(
          ErrorCode.SNAPSHOT_UNAVAILABLE,
          "the newest intact snapshot has revision "
              + manifest.revision()
              + " and log index "
              + logIndex);
    }
    Scope scope = request.scope();
    if (!scope.isAll()) {
      if (checkpoint == null || !manifest.keyspaceTable().keyspaces().hasPrefixes(scope)) {
        return new Failure(
            ErrorCode.SNAPSHOT_UNAVAILABLE,
            "the snapshot of revision " + manifest.revision() + " lacks a keyspace of " + scope);
      }
      manifest = checkpoint.layout().selectScope(scope);
    } else if (!connection.getWireVersion().isAtLeast(WireVersion.V0_6_0)) {
      manifest = manifest.withoutKeyspaceTable();
    } else if (!isForNode && !request.includesLeases()) {
      // Only what becomes a checkpoint, by an install or a restore, serves partial mirrors.
      manifest = manifest.withoutLocalCopies();
    }
    holds.renewHold(manifest.revision());
    if (request.includesLeases()) {
      manifest = manifest.withAttachment(readLeaseTable(checkpoint));
    } else if (!isForNode) {
      manifest = manifest.withAttachment(new byte[0]);
    }
    return createManifestReply(manifest, request.offset(), connection.getWireVersion());
  }

  private static byte[] readLeaseTable(@Nullable Checkpoint checkpoint) {
    return checkpoint == null
        ? new byte[0]
        : LeaseSection.readTable(
            CheckpointAttachment.decode(checkpoint.getManifest()).stateAttachment());
  }

  private Message createManifestReply(SnapshotManifest manifest, int offset, WireVersion version) {
    byte[] attachment = manifest.attachment();
    boolean omitsAttachment = attachment.length > ATTACHMENT_PART_BYTES;
    byte[] bytes = (omitsAttachment ? manifest.withAttachment(new byte[0]) : manifest).encode();
    if (offset < 0 || offset >= bytes.length) {
      return new Failure(
          ErrorCode.SNAPSHOT_UNAVAILABLE,
          "the manifest of the %s ends before offset %d".formatted(manifest, offset));
    }
    int endOffset =
        version.isAtLeast(WireVersion.V0_7_0)
            ? Math.min(bytes.length, offset + MANIFEST_PART_BYTES)
            : bytes.length;
    return new ManifestReply(
        Arrays.copyOfRange(bytes, offset, endOffset),
        isLeader,
        omitsAttachment ? attachment.length : 0,
        omitsAttachment ? ManifestReply.computeChecksum(attachment) : 0,
        bytes.length - endOffset,
        manifest.revision());
  }

  private Message findAttachmentPart(Identity identity, AttachmentRequest request) {
    if (!request.includesLeases() && !identity.hasRole(Role.NODE)) {
      return new Failure(ErrorCode.PERMISSION_DENIED, "only store nodes may request an attachment");
    }
    Checkpoint checkpoint = store.findByRevision(request.snapshotRevision());
    byte[] attachment =
        checkpoint == null || request.includesLeases()
            ? readLeaseTable(checkpoint)
            : checkpoint.getManifest().attachment();
    if (request.offset() >= attachment.length) {
      return new Failure(
          ErrorCode.SNAPSHOT_UNAVAILABLE,
          "this node has no attachment of revision %d beyond offset %d"
              .formatted(request.snapshotRevision(), request.offset()));
    }
    holds.renewHold(request.snapshotRevision());
    int endOffset = Math.min(attachment.length, request.offset() + ATTACHMENT_PART_BYTES);
    return new ChunkReply(Arrays.copyOfRange(attachment, request.offset(), endOffset));
  }

  private SnapshotManifest createEmptyManifest() {
    return new SnapshotManifest(
        store.getClusterId(),
        Engine.INITIAL_REVISION,
        0,
        0,
        IndexCatalog.EMPTY,
        List.of(),
        new byte[0]);
  }

  private void admitRequest(QueuedChunkRequest queued) {
    if (findCheckpointOrReply(queued) == null) {
      return;
    }
    Endpoint requester = queued.getPeerEndpoint();
    if (requester != null && peerFailures.isFailing(requester)) {
      loop.schedule(FAILING_PEER_DELAY_NANOS, () -> queue.addRequest(queued));
    } else {
      queue.addRequest(queued);
    }
  }

  /** Returns the checkpoint to read the chunk from, or null after sending any other reply. */
  private @Nullable Checkpoint findCheckpointOrReply(QueuedChunkRequest queued) {
    ChunkRequest request = queued.request();
    Checkpoint checkpoint = store.findByRevision(request.snapshotRevision());
    if (checkpoint == null || findChunkIndex(checkpoint, queued) < 0) {
      queued.sendReply(
          new Failure(
              ErrorCode.SNAPSHOT_UNAVAILABLE,
              "this node has no chunk %d of revision %d that the certificate may read"
                  .formatted(request.chunkId(), request.snapshotRevision())));
      return null;
    }
    if (isLastResort() && !request.allowLeader()) {
      queued.sendReply(
          new Failure(
              ErrorCode.PRECONDITION_FAILED,
              "a busy leader serves no chunks while a follower can"));
      return null;
    }
    Endpoint requester = queued.getPeerEndpoint();
    if (requester != null && request.allowRedirect()) {
      List<Endpoint> peers = peerTracker.selectPeers(request, requester);
      if (!peers.isEmpty()) {
        peerTracker.addHolder(request, requester);
        queued.sendReply(new ChunkRedirect(peers));
        return null;
      }
    }
    return checkpoint;
  }

  private static int findChunkIndex(Checkpoint checkpoint, QueuedChunkRequest queued) {
    Identity requester = queued.connection().getIdentity();
    return checkpoint.layout().findChunkIndex(queued.request().chunkId(), requester::canReadScope);
  }

  private int serveRequest(QueuedChunkRequest queued) {
    Checkpoint checkpoint = findCheckpointOrReply(queued);
    if (checkpoint == null) {
      return 0;
    }
    Endpoint requester = queued.getPeerEndpoint();
    if (requester != null) {
      peerTracker.addHolder(queued.request(), requester);
    }
    int chunkIndex = findChunkIndex(checkpoint, queued);
    DiskTasks.handleResult(
        DiskTasks.submitTask(readers, () -> checkpoint.file().readChunk(chunkIndex)),
        loop,
        chunk -> {
          servedBytes.addAndGet(chunk.length);
          queued.sendReply(new ChunkReply(chunk));
          queue.finishRead();
        },
        error -> {
          withdrawCheckpoint(checkpoint, error);
          queued.sendReply(
              new Failure(
                  ErrorCode.SNAPSHOT_UNAVAILABLE,
                  "chunk " + queued.request().chunkId() + " is unreadable on this node"));
          queue.finishRead();
        });
    return checkpoint.getManifest().chunks().get(chunkIndex).compressedBytes();
  }

  private void withdrawCheckpoint(Checkpoint checkpoint, Throwable error) {
    if (store.markDamaged(checkpoint)) {
      LOGGER.warn("Replacing a damaged checkpoint: {}", error.toString());
      onDamage.run();
    }
  }
}
