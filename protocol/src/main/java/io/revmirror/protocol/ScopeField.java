package io.revmirror.protocol;

import io.revmirror.engine.codec.ByteReader;
import io.revmirror.engine.codec.ByteWriter;
import io.revmirror.engine.model.Scope;

/** The {@link Scope} of a request. A request of 0.5.0 has none, and concerns all keys. */
public final class ScopeField {
  private ScopeField() {}

  public static Scope readScope(ByteReader reader, WireVersion version) {
    return version.isAtLeast(WireVersion.V0_6_0) ? Scope.readFrom(reader) : Scope.ALL;
  }

  /** Throws instead of widening {@code scope} if {@code version} cannot express it. */
  public static void writeScope(Scope scope, ByteWriter writer, WireVersion version) {
    if (version.isAtLeast(WireVersion.V0_6_0)) {
      scope.writeTo(writer);
    } else if (!scope.isAll()) {
      throw new IllegalArgumentException("wire version " + version + " has no keyspaces: " + scope);
    }
  }
}
