package io.revmirror.client.internal.codec;

import java.io.IOException;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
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

  /** Returns whether {@code row} may store a member that {@code written} lacks. */
  static boolean hasAdditionalMember(JsonTree row, JsonTree written) {
    for (Map.Entry<String, JsonTree> member : row.members().entrySet()) {
      if (hasAdditionalMember(member.getValue(), written.getMember(member.getKey()))) {
        return true;
      }
    }
    for (int index = 0; index < row.elements().size(); index++) {
      if (hasAdditionalMember(row.getElement(index), written.getElement(index))) {
        return true;
      }
    }
    return written.equals(JsonTree.Scalar.ABSENT);
  }

  /**
   * Fails if {@code value} differs from {@code merged} in a field that holds an unwritten scalar of
   * {@code mergedBytes}, whatever the field's name and annotations.
   *
   * @param previous a decoding of the row before the merge, which the application has not seen
   */
  void checkFields(Object previous, Object value, Object merged, byte[] mergedBytes)
      throws IOException {
    JsonTree row = JsonText.parseTree(mergedBytes);
    MemberTree written = encodeWrittenTree(merged);
    List<UnwrittenMember> members =
        written.findUnwrittenMembers(MemberTree.ofRow(row), configuredCatalog);
    if (members.isEmpty()) {
      return;
    }
    WrittenObjects mergedObjects = written.pairObjects(written);
    List<FieldComparison.Change> changes =
        FieldComparison.findChanges(
            written.pairObjects(encodeWrittenTree(previous)),
            mergedObjects,
            written.pairObjects(encodeWrittenTree(value)));
    if (!changes.isEmpty()) {
      // The probes are limited, so the members of the changed objects come first.
      Set<String> changedOwners =
          changes.stream()
              .map(change -> change.path().getOwnerPointer())
              .collect(Collectors.toSet());
      members.sort(
          Comparator.comparing(
              member ->
                  mergedObjects.findPointers(member.owner()).stream()
                      .noneMatch(changedOwners::contains)));

      refuseChange(
          new DependencyProbe(row, json -> tryDecode(json, written))
              .findSourceMember(members, changes));
    }
  }

  private @Nullable WrittenObjects tryDecode(byte[] json, MemberTree written) {
    try {
      Object decoded = binding.readValue(json);
      return decoded == null ? null : written.pairObjects(encodeWrittenTree(decoded));
    } catch (IOException | RuntimeException | AssertionError _) {
      return null; // The class may validate its input in any of these ways.
    }
  }

  private MemberTree encodeWrittenTree(Object value) throws IOException {
    try {
      return encodeWrittenTree(value, MemberScope.UNFILTERED);
    } catch (IOException | RuntimeException _) {
      return encodeWrittenTree(value, MemberScope.CONFIGURED);
    }
  }

  private MemberTree encodeWrittenTree(Object value, MemberScope scope) throws IOException {
    Map<String, Object> sources = new HashMap<>();
    byte[] json = binding.writeValue(value, scope, sources::put);
    sources.put("", value); // A custom serializer need not report its source.
    return MemberTree.ofWritten(JsonText.parseTree(json), sources);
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
    refuseChange(expected.findChange(actual == null ? MemberTree.ABSENT : actual));
  }

  /** Fails unless {@code pointer} is null. */
  private static void refuseChange(@Nullable String pointer) throws IOException {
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
