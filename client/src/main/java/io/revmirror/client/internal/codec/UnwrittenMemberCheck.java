package io.revmirror.client.internal.codec;

import java.io.IOException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Refuses a merge that would lose a change to a member that the mapper only reads. Thread-safe. */
final class UnwrittenMemberCheck {
  private final JsonBinding<?> binding;
  private final ClassCatalog configuredCatalog;
  private final ClassCatalog completeCatalog;

  UnwrittenMemberCheck(JsonBinding<?> binding, ClassCatalog configuredCatalog) {
    this.binding = binding;
    this.configuredCatalog = configuredCatalog;
    this.completeCatalog = new ClassCatalog(binding, MemberScope.COMPLETE);
  }

  /**
   * Fails if {@code value} differs from {@code merged} in a member that is declared write-only, or
   * in another unwritten member that {@code mergedBytes} stores.
   *
   * @param updatedBytes the mapper's encoding of {@code value}
   * @param merged the value that {@code mergedBytes} decodes to
   */
  void checkMerge(Object value, byte[] updatedBytes, Object merged, byte[] mergedBytes)
      throws IOException {
    MemberTree declared = encodeTree(value, MemberScope.DECLARED);
    if (declared != null) {
      checkUnchanged(declared, encodeTree(merged, MemberScope.DECLARED));
    }
    MemberTree stored =
        Arrays.equals(updatedBytes, mergedBytes) ? null : encodeTree(merged, MemberScope.COMPLETE);
    if (stored == null) {
      return;
    }
    stored.ignoreAbsentMembers(
        MemberTree.ofRow(JsonText.parseTree(mergedBytes)), configuredCatalog, completeCatalog);
    // Encoded only on demand, because value may refer to any object of the application.
    MemberTree complete =
        stored.hasComparedMember() ? encodeTree(value, MemberScope.COMPLETE) : null;
    if (complete != null) {
      checkUnchanged(stored, complete);
    }
  }

  /** Returns null if {@code scope} adds no member to {@code value}, or the mapper fails in it. */
  private @Nullable MemberTree encodeTree(Object value, MemberScope scope) {
    try {
      Map<String, Object> sources = new HashMap<>();
      byte[] wide = binding.writeValue(value, scope, sources::put);
      byte[] written = binding.writeValue(value, MemberScope.UNFILTERED);
      return Arrays.equals(wide, written)
          ? null
          : MemberTree.ofValue(
              JsonText.parseTree(wide), JsonText.parseTree(written), sources, completeCatalog);
    } catch (IOException | RuntimeException _) {
      return null;
    }
  }

  private static void checkUnchanged(MemberTree expected, @Nullable MemberTree actual)
      throws IOException {
    String pointer = expected.findChange(actual == null ? MemberTree.ABSENT : actual);
    if (pointer != null) {
      throw new IOException(
          ("the put changes member %s, which the mapper does not write, so the row would decode to"
                  + " another value; leave the member unchanged, give it a constant initial value"
                  + " and a deterministic setter or creator (no random salt), mark it"
                  + " @JsonIgnore, or let the mapper write it")
              .formatted(pointer));
    }
  }
}
