package io.revmirror.server.commit;

import io.revmirror.engine.batch.CommitAuthor;
import io.revmirror.engine.codec.ByteWriter;
import io.revmirror.engine.codec.Sha256;
import io.revmirror.protocol.Message;
import io.revmirror.protocol.commit.CommitRequest;
import io.revmirror.protocol.commit.ResolveRequest;
import io.revmirror.protocol.security.Identity;
import io.revmirror.server.session.PendingSessions;
import io.revmirror.server.state.Session;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The sender of a request to the commit pipeline.
 *
 * <p>A session belongs to a role and key prefixes instead of a name, because a renewed certificate
 * has a new name and must still resolve the session's ids.
 *
 * @param clientId the unit of fair admission, such as a connection
 * @param scopeId a positive hash of the role and the key prefixes
 * @param author the name that its commits record
 */
public record Requester(
    long clientId, long scopeId, boolean hasKeyPrefixes, Identity identity, CommitAuthor author) {
  public static Requester of(long clientId, Identity identity) {
    return new Requester(
        clientId,
        hashScope(identity.role().name(), identity),
        !identity.canReadAll(),
        identity,
        CommitAuthor.ofIdentity(identity.name()));
  }

  /** Returns whether {@code request} would commit or fence an id of another scope's session. */
  boolean isDenied(Message request, PendingSessions sessions) {
    return switch (request) {
      case CommitRequest commit -> isForeign(sessions.findSession(commit.transactionId()));
      case ResolveRequest resolve ->
          hasKeyPrefixes && isForeign(sessions.findSession(resolve.transactionId()));
      default -> false;
    };
  }

  private boolean isForeign(@Nullable Session session) {
    return session != null
        && session.getScopeId() != scopeId
        && session.getScopeId() != Session.NO_SCOPE;
  }

  /** Returns a positive hash of {@code qualifier} and the key prefixes of {@code identity}. */
  public static long hashScope(String qualifier, Identity identity) {
    ByteWriter writer = new ByteWriter().writeString(qualifier);
    identity.keyPrefixes().stream().sorted().distinct().forEach(writer::writeString);
    byte[] hash = Sha256.computeHash(writer.toByteArray());
    return (ByteBuffer.wrap(hash).getLong() >>> 1) | 1;
  }
}
