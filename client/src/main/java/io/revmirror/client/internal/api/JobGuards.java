package io.revmirror.client.internal.api;

import io.revmirror.client.RowGuards;
import io.revmirror.engine.model.Keys;
import io.revmirror.protocol.commit.Guard;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;

/** The guards that every commit of a bulk job carries. Immutable. */
final class JobGuards {
  private record SizedGuard(Guard.OnRow guard, int byteCount) {}

  private final List<SizedGuard> guards;

  JobGuards(Consumer<RowGuards> declaration) {
    List<SizedGuard> declared = new ArrayList<>();
    GuardSink sink = (guard, byteCount) -> declared.add(new SizedGuard(guard, byteCount));
    declaration.accept(sink);
    guards = List.copyOf(declared);
  }

  void addTo(GuardSink transaction) {
    guards.forEach(sized -> transaction.addGuard(sized.guard(), sized.byteCount()));
  }

  /** Commits can be reordered, so a write to a guarded row could fail the writes before it. */
  void requireUnguardedKey(byte[] key) {
    for (SizedGuard sized : guards) {
      if (Arrays.equals(sized.guard().key(), key)) {
        throw new IllegalArgumentException(
            "key %s is in a guard of this bulk writer; write it after close()"
                .formatted(Keys.toDisplayString(key)));
      }
    }
  }
}
