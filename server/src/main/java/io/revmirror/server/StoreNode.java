package io.revmirror.server;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.revmirror.engine.disk.Disk;
import io.revmirror.engine.disk.SnapshotFile;
import io.revmirror.engine.snapshot.ZstdLibrary;
import io.revmirror.protocol.Endpoint;
import io.revmirror.protocol.admin.NodeStatus;
import io.revmirror.protocol.cluster.RevokedIdentities;
import io.revmirror.protocol.read.SkippedRange;
import io.revmirror.protocol.runtime.Environment;
import io.revmirror.protocol.snapshot.BackupAttachment;
import io.revmirror.raft.model.Member;
import io.revmirror.raft.model.Membership;
import io.revmirror.server.disk.DataDirectory;
import io.revmirror.server.disk.NodeIdentity;
import io.revmirror.server.service.StoreService;
import io.revmirror.server.state.ReplicatedState;
import io.revmirror.server.storage.StorageFormat;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;

/**
 * One node of the store. All methods are thread-safe.
 *
 * <p>{@link #start} binds the port and returns. The node accepts handshakes once it has loaded its
 * data directory, and stops for good after a failure. A recovery restarts it in place, as another
 * {@link NodeInstance}.
 */
public final class StoreNode implements AutoCloseable {
  /** {@code restart} completes once {@code instance} has been replaced, or the node has stopped. */
  private record Run(NodeInstance instance, CompletableFuture<Boolean> restart) {}

  private final NodeConfig config;
  private final Environment environment;
  private final CompletableFuture<@Nullable Void> termination = new CompletableFuture<>();
  private volatile Run run;
  private boolean isClosed;

  private StoreNode(NodeConfig config, Environment environment) throws IOException {
    this.config = config;
    this.environment = environment;
    run = new Run(NodeInstance.start(config, environment), new CompletableFuture<>());
  }

  /**
   * Makes the data directory a founding member of a new cluster. Every founding member must be
   * formatted with the same members and {@code clusterId}.
   */
  public static void format(NodeConfig config, Disk disk, UUID clusterId) throws IOException {
    StorageFormat.formatDirectory(
        config.storage(),
        disk,
        new NodeIdentity(clusterId, config.nodeId()),
        createFoundingMembership(config));
  }

  /**
   * Like {@link #format}, but the new cluster starts with the content, the revoked identities and
   * the skipped revisions of {@code backupFile}.
   *
   * @param clusterId from {@link RestoredClusterId#generateId}
   * @return the first revision of the new cluster
   */
  public static long restore(NodeConfig config, Disk disk, UUID clusterId, Path backupFile)
      throws IOException {
    ZstdLibrary.requireLoaded();
    long firstRevision;
    RevokedIdentities revocations;
    List<SkippedRange> skippedRanges;
    byte[] leaseTable;
    try (SnapshotFile backup = SnapshotFile.open(disk, backupFile)) {
      firstRevision = RestoredClusterId.getFirstRevision(clusterId, backup.getManifest());
      skippedRanges = RestoredRanges.listRanges(backup, firstRevision);
      BackupAttachment attachment = BackupAttachment.decode(backup.getManifest());
      revocations = requireNonNullElse(attachment.revocations(), RevokedIdentities.NONE);
      leaseTable = attachment.leaseTable();
    }
    StorageFormat.restoreDirectory(
        config.storage(),
        disk,
        new NodeIdentity(clusterId, config.nodeId()),
        createFoundingMembership(config).withRevokedNames(revocations.names()),
        backupFile,
        firstRevision,
        ReplicatedState.createRestoredAttachment(skippedRanges, leaseTable),
        owner ->
            owner.nodeId() == config.nodeId()
                && RestoredClusterId.hasSameBackup(owner.clusterId(), clusterId));
    return firstRevision;
  }

  public static boolean isFormatted(NodeConfig config, Disk disk) throws IOException {
    return DataDirectory.isUsed(disk, config.storage().dataDirectory());
  }

  /**
   * Starts a node. The caller closes {@code environment} after the node has terminated.
   *
   * @throws IOException if the port or the data directory is in use, or the directory belongs to
   *     another node or cluster
   */
  public static StoreNode start(NodeConfig config, Environment environment) throws IOException {
    ZstdLibrary.requireLoaded();
    environment
        .getTlsReloader()
        .ifPresent(
            tls -> tls.setNodeHost(requireNonNull(config.members().get(config.nodeId())).host()));
    StoreNode node = new StoreNode(config, environment);
    node.superviseRun(node.run);
    return node;
  }

  /** Returns the bound endpoint. */
  public Endpoint getEndpoint() {
    return run.instance().getEndpoint();
  }

  /** Returns whether the node is verified and has recently caught up with a majority. */
  public boolean isReady() {
    return run.instance().isReady();
  }

  /** Returns whether the node's latest membership lists it as a voter or a replica. */
  public boolean isVoterOrReplica() {
    return run.instance().isVoterOrReplica();
  }

  /** Returns whether the node leads and accepts commits. */
  public boolean isLeader() {
    return run.instance().isLeader();
  }

  /** Returns the interface for protocol adapters, once the node has recovered its storage. */
  public CompletableFuture<StoreService> getService() {
    return run.instance().getService();
  }

  /** Returns the status, once the node has recovered its storage. */
  public CompletableFuture<NodeStatus> getStatus() {
    return getService().thenCompose(StoreService::getStatus);
  }

  /**
   * Completes with true once a recovery has restarted the node, after which {@link #getService} has
   * another result, or with false once the node has stopped.
   */
  public CompletableFuture<Boolean> getRestart() {
    return run.restart().copy();
  }

  /** Completes once the node has released its files, exceptionally if it stopped by itself. */
  public CompletableFuture<@Nullable Void> getTermination() {
    return termination.copy();
  }

  /** Transfers the leadership, if this node has it, and stops. The future never fails. */
  public CompletableFuture<@Nullable Void> closeAsync() {
    synchronized (this) {
      isClosed = true;
      run.instance().close();
    }
    return termination.exceptionally(_ -> null);
  }

  @Override
  public void close() {
    closeAsync().join();
  }

  static Membership createFoundingMembership(NodeConfig config) {
    return Membership.of(
        config.members().entrySet().stream()
            .map(entry -> new Member(entry.getKey(), entry.getValue().toString(), true))
            .toList());
  }

  private void superviseRun(Run supervised) {
    var _ =
        supervised
            .instance()
            .getTermination()
            .thenApply(needsRestart -> needsRestart && tryRestart())
            .whenComplete(
                (isRestarted, failure) -> {
                  supervised.restart().complete(failure == null && isRestarted);
                  if (failure != null) {
                    termination.completeExceptionally(failure);
                  } else if (isRestarted) {
                    superviseRun(run);
                  } else {
                    termination.complete(null);
                  }
                });
  }

  private synchronized boolean tryRestart() {
    if (isClosed) {
      return false;
    }
    try {
      run = new Run(NodeInstance.start(config, environment), new CompletableFuture<>());
      return true;
    } catch (IOException e) {
      throw new CompletionException(e);
    }
  }
}
