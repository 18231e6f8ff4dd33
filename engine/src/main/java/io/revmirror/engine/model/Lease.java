package io.revmirror.engine.model;

import io.revmirror.engine.codec.ByteReader;
import io.revmirror.engine.codec.ByteWriter;

/**
 * The replicated part of an etcd lease. Only the leader knows when it was last renewed.
 *
 * @param nonce random, to distinguish two grants of one id
 * @param scopeId identifies the key prefixes of the identity that granted it
 * @param isEnding whether its keys are being deleted, in more than one commit
 */
public record Lease(long id, long nonce, long ttlSeconds, long scopeId, boolean isEnding) {
  /** The lease id of a row without a lease. */
  public static final long NO_ID = 0;

  /** The scope of an identity without key prefixes. */
  public static final long UNRESTRICTED_SCOPE_ID = 0;

  public static Lease readFrom(ByteReader reader) {
    return new Lease(
        reader.readLong(),
        reader.readLong(),
        reader.readVarLong(),
        reader.readLong(),
        reader.readBoolean());
  }

  public void writeTo(ByteWriter writer) {
    writer
        .writeLong(id)
        .writeLong(nonce)
        .writeVarLong(ttlSeconds)
        .writeLong(scopeId)
        .writeBoolean(isEnding);
  }

  /** Returns whether an identity with {@code callerScopeId} may see and use this lease. */
  public boolean isAccessible(long callerScopeId) {
    return callerScopeId == UNRESTRICTED_SCOPE_ID || callerScopeId == scopeId;
  }

  public Lease asEnding() {
    return new Lease(id, nonce, ttlSeconds, scopeId, true);
  }
}
