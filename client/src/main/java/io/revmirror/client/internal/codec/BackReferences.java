package io.revmirror.client.internal.codec;

import java.io.IOException;
import java.lang.reflect.Modifier;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Properties that refer to an enclosing object. A wide {@link MemberScope} would follow them. */
public final class BackReferences {
  private BackReferences() {}

  /** Returns whether a property of {@code type} can be part of a cycle. */
  public static boolean isPossible(Class<?> type) {
    return !type.isEnum()
        && (type.isArray()
            || ClassCatalog.isApplicationClass(type)
            || !Modifier.isFinal(type.getModifiers()));
  }

  /**
   * Returns whether {@code value}, of a property of {@code owner}, is being written already.
   *
   * @param ancestors the objects that are being written, from {@code owner} to the root
   * @throws IOException if a collection has led back to {@code owner}. Omitting such references
   *     would still visit every path through the object graph.
   */
  @SuppressWarnings("ReferenceEquality") // Only the same instance forms a cycle.
  public static boolean isBackReference(
      Object owner, @Nullable Object value, List<@Nullable Object> ancestors) throws IOException {
    int ownerCount = 0;
    boolean isAncestor = false;
    for (Object ancestor : ancestors) {
      ownerCount += ancestor == owner ? 1 : 0;
      isAncestor |= value != null && ancestor == value;
    }
    if (ownerCount > 1) {
      throw new IOException("an instance of " + owner.getClass().getName() + " contains itself");
    }
    return isAncestor;
  }
}
