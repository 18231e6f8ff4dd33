package io.revmirror.client.admin;

import io.revmirror.client.internal.support.Services;
import io.revmirror.engine.snapshot.SnapshotManifest;
import io.revmirror.protocol.Endpoint;
import io.revmirror.protocol.Success;
import io.revmirror.protocol.admin.VerifyReply;
import io.revmirror.protocol.cluster.Member;
import io.revmirror.protocol.security.TlsConfig;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Inspects and operates a cluster. Thread-safe; no method blocks.
 *
 * <p>Operations with a {@code timeout} are repeated through failovers until it has passed, and then
 * fail with the {@code RevmirrorException} of the last attempt. They fail after 5 s if there is no
 * leader to begin with. Unlike a failed commit, such an operation may have partly taken effect; all
 * are safe to call again. Futures complete on the client's event loop, and those still pending at
 * {@link #close} fail with {@code CLOSED} on the thread that calls it.
 *
 * <p>A node has <em>caught up</em> if it is ready and has applied and synced every commit
 * acknowledged before the call.
 */
public abstract class AdminClient implements AutoCloseable {
  /** Only the library extends this class. */
  protected AdminClient() {}

  /**
   * Creates a client of the cluster that has a majority of {@code endpoints}.
   *
   * @param tlsConfig null for nodes on loopback without TLS
   */
  public static AdminClient create(List<Endpoint> endpoints, @Nullable TlsConfig tlsConfig) {
    return create(endpoints, tlsConfig, null);
  }

  /** Like {@link #create(List, TlsConfig)}, but only for {@code expectedClusterId} if it is set. */
  public static AdminClient create(
      List<Endpoint> endpoints, @Nullable TlsConfig tlsConfig, @Nullable UUID expectedClusterId) {
    return Services.loadService(AdminProvider.class)
        .createClient(endpoints, tlsConfig, expectedClusterId);
  }

  /**
   * Forms a cluster if every node in the nodes' {@code members} is running and empty. Then, and
   * also if a cluster exists already, it waits for a leader and yields the cluster id. A client
   * with an expected cluster id never forms one.
   *
   * @param progressListener receives the cause of a delay every 10 s
   */
  public abstract CompletableFuture<UUID> initCluster(
      Duration timeout, Consumer<String> progressListener);

  /** Reports every member. If no node that answers knows the members, it reports the endpoints. */
  public abstract CompletableFuture<ClusterStatus> getStatus();

  /** Waits until a node accepts commits. */
  public abstract CompletableFuture<NodeReport> waitForLeader(Duration timeout);

  /** Waits until there is a leader and every member has caught up. */
  public abstract CompletableFuture<ClusterStatus> waitUntilReady(Duration timeout);

  /**
   * Drops the history up to the current revision, and yields that revision once every reachable
   * node has done so. The other nodes do so when they catch up.
   */
  public abstract CompletableFuture<Long> compact(Duration timeout);

  /**
   * Adds {@code member} as a learner and, if it is to be a voter, promotes it once it has caught
   * up. A replica is added as such, and awaited likewise unless it is unreachable.
   */
  public abstract CompletableFuture<Success> addMember(Member member, Duration timeout);

  /**
   * Removes a member for good, provided that a caught-up majority remains. Stop the node afterward.
   */
  public abstract CompletableFuture<Success> removeMember(int nodeId, Duration timeout);

  /**
   * Adds {@code newMember}, then removes the member {@code oldNodeId} if it still is one. A learner
   * is removed first, because a cluster may have only one.
   */
  public abstract CompletableFuture<Success> replaceMember(
      int oldNodeId, Member newMember, Duration timeout);

  /**
   * Makes every node refuse all certificates whose common name is {@code identityName}, and end
   * their connections. The change is durable. It is refused for the caller's own identity and a
   * member's.
   */
  public abstract CompletableFuture<Success> revokeIdentity(String identityName, Duration timeout);

  /** Reverses {@link #revokeIdentity}, for every unexpired certificate with that name. */
  public abstract CompletableFuture<Success> reinstateIdentity(
      String identityName, Duration timeout);

  /** Makes {@code nodeId} the leader, or for 0 the most current follower, and yields its id. */
  public abstract CompletableFuture<Integer> transferLeadership(int nodeId, Duration timeout);

  /**
   * Waits until a majority of the voters is reachable, verified and caught up without {@code
   * nodeId}.
   */
  public abstract CompletableFuture<Success> waitUntilSafeToStop(int nodeId, Duration timeout);

  /**
   * Founds a new cluster from the most current log of the running nodes, which cannot elect a
   * leader, and completes once it has one. Commits that only absent or damaged disks held are lost.
   * It fails with {@code PRECONDITION_FAILED} while a leader works or an absent node answers. After
   * any other failure, call it again.
   */
  public abstract CompletableFuture<RecoveryReport> recover(RecoveryOptions options);

  /** Returns what {@link #recover} would do, and changes nothing. */
  public abstract CompletableFuture<RecoveryReport> previewRecovery(RecoveryOptions options);

  /** Makes every member recompute its digest and indexes. It fails unless all members do. */
  public abstract CompletableFuture<List<VerifyReply>> verify(Duration timeout);

  /**
   * Saves a snapshot with every commit acknowledged before this call. {@code backupFile} is
   * replaced only once the new content is complete, verified and synced.
   */
  public abstract CompletableFuture<SnapshotManifest> backup(Path backupFile, Duration timeout);

  @Override
  public abstract void close();
}
