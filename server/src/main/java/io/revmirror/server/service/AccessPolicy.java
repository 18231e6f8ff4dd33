package io.revmirror.server.service;

import io.revmirror.engine.model.IndexCatalog;
import io.revmirror.engine.model.IndexDefinition;
import io.revmirror.engine.model.KeyRange;
import io.revmirror.engine.model.Keys;
import io.revmirror.engine.model.Scope;
import io.revmirror.protocol.ErrorCode;
import io.revmirror.protocol.Failure;
import io.revmirror.protocol.Message;
import io.revmirror.protocol.admin.AdminRequest;
import io.revmirror.protocol.admin.StatusRequest;
import io.revmirror.protocol.cluster.ForwardedPayload;
import io.revmirror.protocol.cluster.LinkProbe;
import io.revmirror.protocol.commit.CommitRequest;
import io.revmirror.protocol.commit.Conflict;
import io.revmirror.protocol.commit.Guard;
import io.revmirror.protocol.commit.MirrorProgress;
import io.revmirror.protocol.commit.OpenSession;
import io.revmirror.protocol.commit.ReadRange;
import io.revmirror.protocol.commit.ResolveRequest;
import io.revmirror.protocol.commit.Write;
import io.revmirror.protocol.propagation.IssuersRequest;
import io.revmirror.protocol.propagation.MinRevisionReport;
import io.revmirror.protocol.propagation.PropagationRequest;
import io.revmirror.protocol.read.CloseView;
import io.revmirror.protocol.read.DelayProbe;
import io.revmirror.protocol.read.KeyspacesRequest;
import io.revmirror.protocol.read.Probe;
import io.revmirror.protocol.read.RowHistoryHold;
import io.revmirror.protocol.read.ViewRequest;
import io.revmirror.protocol.security.Identity;
import io.revmirror.protocol.security.Role;
import io.revmirror.protocol.snapshot.AttachmentRequest;
import io.revmirror.protocol.snapshot.ChunkRequest;
import io.revmirror.protocol.snapshot.ClientPing;
import io.revmirror.protocol.snapshot.HoldRequest;
import io.revmirror.protocol.snapshot.ManifestRequest;
import io.revmirror.protocol.stream.FetchRequest;
import io.revmirror.protocol.stream.StreamDemand;
import io.revmirror.protocol.stream.Subscribe;
import io.revmirror.protocol.trace.TraceRequest;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Decides which requests an identity may send. A message that is not listed here is refused. Reads
 * on a view are checked by {@link ViewReader}, against the index definitions of that view, and
 * chunks by the snapshot service, against the keyspaces of their checkpoint.
 */
final class AccessPolicy {
  private final Identity identity;
  private final Supplier<IndexCatalog> catalogSupplier;

  /** False if the identity is revoked, or this node may lack its revocation. Thread-safe. */
  private final BooleanSupplier canSendRows;

  AccessPolicy(
      Identity identity, Supplier<IndexCatalog> catalogSupplier, BooleanSupplier canSendRows) {
    this.canSendRows = canSendRows;
    this.identity = identity;
    this.catalogSupplier = catalogSupplier;
  }

  /** Returns the denial, or null if {@code identity} has {@code requiredRole}. */
  static @Nullable Failure checkRole(Identity identity, Role requiredRole) {
    return identity.hasRole(requiredRole)
        ? null
        : new Failure(
            ErrorCode.PERMISSION_DENIED,
            "the request needs role %s, but '%s' has role %s"
                .formatted(requiredRole, identity.name(), identity.role()));
  }

  static Failure createPrefixDenial(Identity identity) {
    return new Failure(
        ErrorCode.PERMISSION_DENIED,
        "the request reaches outside the key prefixes %s of '%s'"
            .formatted(identity.keyPrefixes(), identity.name()));
  }

  static boolean canReadIndex(Identity identity, IndexDefinition index) {
    return identity.canReadRange(KeyRange.ofPrefix(index.spec().keyPrefix()));
  }

  /**
   * Returns the key prefixes under which {@code identity} writes to an index that it cannot read.
   */
  static List<byte[]> listPrefixesUnderHiddenIndex(Identity identity, IndexDefinition index) {
    return identity.hasRole(Role.WRITER) && !canReadIndex(identity, index)
        ? identity.keyPrefixes().stream()
            .map(Keys::fromString)
            .filter(index.spec()::coversKey)
            .toList()
        : List.of();
  }

  /** Returns the denial, or null if the request is allowed. */
  @Nullable Failure checkRequest(Message request) {
    return switch (request) {
      case IssuersRequest _, PropagationRequest _ -> checkRole(identity, Role.WRITER);
      case CommitRequest commit -> checkCommit(commit);
      case OpenSession _, ResolveRequest _, TraceRequest _ -> checkRole(identity, Role.WRITER);
      case ViewRequest _, CloseView _, DelayProbe _, LinkProbe _, ClientPing _ -> null;
      case MirrorProgress _, StreamDemand _, MinRevisionReport _, HoldRequest _, ChunkRequest _ ->
          null;
      case KeyspacesRequest _, RowHistoryHold _ -> null;
      case Probe probe -> checkScope(probe.scope());
      case Subscribe subscribe -> checkScope(subscribe.scope());
      case FetchRequest fetch -> checkScope(fetch.scope());
      case ManifestRequest manifest when manifest.includesLeases() ->
          checkRole(identity, Role.ADMIN);
      case AttachmentRequest part when part.includesLeases() -> checkRole(identity, Role.ADMIN);
      case ManifestRequest manifest -> checkScope(manifest.scope());
      case AttachmentRequest _, StatusRequest _ -> checkScope(Scope.ALL);
      case AdminRequest _ -> checkRole(identity, Role.ADMIN);
      case ForwardedPayload _ -> checkRole(identity, Role.NODE);
      default ->
          new Failure(
              ErrorCode.INVALID_REQUEST,
              request.getClass().getSimpleName() + " is not a client request");
    };
  }

  /**
   * Returns the reply to a commit without the name of an index that the identity cannot read. A
   * conflict and a hot key's refusal need no majority, so a deposed leader can send them: they name
   * their key only while {@link #canSendRows}.
   */
  Message filterReply(Message reply) {
    if (reply instanceof Conflict conflict && !canSendRows.getAsBoolean()) {
      return conflict.withoutKey();
    }
    if (reply instanceof Failure failure
        && failure.code() == ErrorCode.OVERLOADED
        && !canSendRows.getAsBoolean()) {
      return new Failure(ErrorCode.OVERLOADED, "the leader is overloaded");
    }
    return reply instanceof Failure failure && !identity.canReadAll()
        ? new Failure(
            failure.code(), IndexNameFilter.filterNames(failure.message(), this::canReadIndexNamed))
        : reply;
  }

  private boolean canReadIndexNamed(String name) {
    IndexDefinition index = catalogSupplier.get().findByName(name);
    return index != null && canReadIndex(identity, index);
  }

  private @Nullable Failure checkScope(Scope scope) {
    if (identity.canReadScope(scope)) {
      return null;
    }
    return scope.isAll()
        ? new Failure(
            ErrorCode.PERMISSION_DENIED,
            "the request needs all keys, also those outside the key prefixes %s of '%s'; a mirror, feed or watch must name its keyspaces"
                .formatted(identity.keyPrefixes(), identity.name()))
        : createPrefixDenial(identity);
  }

  private @Nullable Failure checkCommit(CommitRequest commit) {
    if (identity.hasRole(Role.ADMIN)) {
      return null;
    }
    for (Write write : commit.writes()) {
      if (write instanceof Write.CreateIndex
          || write instanceof Write.DropIndex
          || write instanceof Write.PutPrefixEntry) {
        return checkRole(identity, Role.ADMIN);
      }
      if (!canWriteKeys(write)) {
        return createPrefixDenial(identity);
      }
    }
    return identity.canReadAll() || canReadDependencies(commit)
        ? checkRole(identity, Role.WRITER)
        : createPrefixDenial(identity);
  }

  /** Conflicts and failed guards reveal data, so they need read access. */
  private boolean canReadDependencies(CommitRequest commit) {
    return commit.readKeys().stream().allMatch(identity::canReadKey)
        && commit.readRanges().stream()
            .allMatch(read -> canReadSpace(ReadRange.getIndexId(read.space()), read.range()))
        && commit.guards().stream().allMatch(this::canEvaluateGuard);
  }

  private boolean canEvaluateGuard(Guard guard) {
    return switch (guard) {
      case Guard.ModRevisionEquals equals -> identity.canReadKey(equals.key());
      case Guard.ValueEquals equals -> identity.canReadKey(equals.key());
      case Guard.KeyAbsent absent -> identity.canReadKey(absent.key());
      case Guard.IndexCountAtMost atMost -> canReadSpace(atMost.indexId(), atMost.range());
      case Guard.IndexCountAtLeast atLeast -> canReadSpace(atLeast.indexId(), atLeast.range());
    };
  }

  /** A dropped index reveals nothing and is left to validation; an id not yet assigned could. */
  private boolean canReadSpace(int space, KeyRange range) {
    if (space == Keys.ROW_SPACE) {
      return identity.canReadRange(range);
    }
    IndexCatalog catalog = catalogSupplier.get();
    IndexDefinition index = catalog.findById(space);
    return index == null ? space < catalog.nextIndexId() : canReadIndex(identity, index);
  }

  private boolean canWriteKeys(Write write) {
    return switch (write) {
      case Write.Put put -> identity.canReadKey(put.key());
      case Write.Delete delete -> identity.canReadKey(delete.key());
      case Write.DeleteAbsentKeys deletion -> identity.canReadRange(deletion.range());
      case Write.Update update -> identity.canReadKey(update.key());
      case Write.CreateIndex _, Write.DropIndex _, Write.PutPrefixEntry _ -> false;
    };
  }
}
