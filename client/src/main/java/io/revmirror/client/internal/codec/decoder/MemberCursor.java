package io.revmirror.client.internal.codec.decoder;

import java.lang.invoke.MethodHandle;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Visits the members of one JSON object in the order of a record's components.
 *
 * <p>In compact JSON of that order, each step is one comparison with a constant. At the first
 * difference the cursor validates the rest of the object and records the position of each value.
 */
final class MemberCursor {
  /** No member's value begins at the first byte of a document. */
  private static final int ABSENT = 0;

  /**
   * A component of a record.
   *
   * @param prefix the compact JSON between the previous value and this one
   * @param names the member names of all components
   */
  record Component(int index, JsonInput.Literal prefix, byte[][] names, boolean isRequired) {}

  private final JsonInput input;

  /** The position of each remaining component's value, followed by the end of the object. */
  private int @Nullable [] positions;

  MemberCursor(JsonInput input) {
    this.input = input;
  }

  JsonInput getInput() {
    return input;
  }

  /** Moves to the value of the next component, or returns false if the object has none. */
  boolean seekComponent(Component component) {
    if (positions == null && input.trySkipLiteral(component.prefix)) {
      input.skipWhitespace();
      return true;
    }
    return seekByPosition(component);
  }

  /** Moves past the object, and returns whether the values that were read are valid. */
  boolean finishObject(byte[][] names) {
    if (positions == null && input.seekNextItem('}')) {
      positions = findPositions(names, names.length, true);
    }
    if (positions != null) {
      input.setPosition(positions[names.length]);
    }
    return !input.isDeclined();
  }

  /**
   * Declines a record whose constructor has changed {@code argument}, such as null to a default.
   */
  void declineChange(MethodHandle accessor, Object record, @Nullable Object argument)
      throws Throwable {
    input.declineUnless(Objects.equals(argument, (Object) accessor.invokeExact(record)));
  }

  /** Like {@link #declineChange}, for a primitive that is cast to {@code long} to avoid boxing. */
  void declinePrimitiveChange(MethodHandle accessor, Object record, long argument)
      throws Throwable {
    input.declineUnless(argument == (long) accessor.invokeExact(record));
  }

  private boolean seekByPosition(Component component) {
    if (positions == null) {
      boolean hasMember =
          component.index == 0 ? input.seekFirstItem('{', '}') : input.seekNextItem('}');
      positions = findPositions(component.names, component.index, hasMember);
    }
    int position = positions[component.index];
    if (position == ABSENT) {
      input.declineUnless(!component.isRequired);
      return false;
    }
    input.setPosition(position);
    return true;
  }

  /**
   * Declines a repeated component, also of the first {@code readCount}, or a name that resembles
   * one.
   */
  private int[] findPositions(byte[][] names, int readCount, boolean isAtMember) {
    int[] found = new int[names.length + 1];
    int expectedIndex = readCount;
    for (boolean hasMember = isAtMember; hasMember; hasMember = input.seekNextItem('}')) {
      int nameStart = input.getPosition();
      int index = input.readName(names, expectedIndex);
      input.declineUnless(index >= 0 || !input.resemblesName(nameStart, names));
      input.skipColon();
      if (index >= 0) {
        input.declineUnless(index >= readCount && found[index] == ABSENT);
        found[index] = input.getPosition();
        expectedIndex = index + 1;
      }
      input.skipValue(JsonInput.MAX_SKIPPED_DEPTH);
    }
    found[names.length] = input.getPosition();
    return found;
  }
}
