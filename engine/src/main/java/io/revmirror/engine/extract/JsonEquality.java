package io.revmirror.engine.extract;

import com.fasterxml.jackson.core.JsonToken;
import io.revmirror.engine.extract.JsonTree.JsonArray;
import io.revmirror.engine.extract.JsonTree.JsonObject;
import io.revmirror.engine.extract.JsonTree.Scalar;
import java.util.List;
import java.util.Map;

/**
 * Compares a stored value with the operand of a set update or value guard. They are equal if they
 * differ only in the order of members, in escapes, in the notation of numbers, or in members that
 * are missing or null on one side, and missing, null or {@linkplain ImpliedMarker implied} on the
 * other.
 *
 * <p>The other constants also ignore unmarked stored members that the operand lacks, because only
 * their class tells whether those differ from missing ones.
 */
enum JsonEquality {
  EXACT,

  /** Ignores members that are false, zero or empty, also where the operand has a marked null. */
  IGNORING_ZERO_VALUES,

  /** Also ignores any member of the outermost object. A nested object may be a map. */
  IGNORING_OUTER_MEMBERS,

  IGNORING_ANY_MEMBERS;

  boolean isEqual(JsonTree stored, JsonTree operand) {
    return switch (stored) {
      case Scalar scalar -> scalar.equals(operand);
      case JsonObject object ->
          operand instanceof JsonObject other && compareObjects(object, other);
      case JsonArray array ->
          operand instanceof JsonArray other && compareElements(array.elements(), other.elements());
    };
  }

  /** Lets {@code operand} equal a value that lacks its members that are false, zero or empty. */
  static void makeZeroValuesOptional(JsonTree operand) {
    operand.forEachObject(
        object -> object.requiredNames().removeIf(name -> isZeroValue(object.getMember(name))));
  }

  private boolean compareElements(List<JsonTree> stored, List<JsonTree> operand) {
    boolean isEqual = stored.size() == operand.size();
    for (int index = 0; isEqual && index < stored.size(); index++) {
      isEqual = isEqual(stored.get(index), operand.get(index));
    }
    return isEqual;
  }

  private boolean compareObjects(JsonObject stored, JsonObject operand) {
    // Visiting the operand's null members for each element of a set would take quadratic time.
    if (!stored.members().keySet().containsAll(operand.requiredNames())) {
      return false;
    }
    for (Map.Entry<String, JsonTree> member : stored.members().entrySet()) {
      if (!compareMembers(member.getKey(), member.getValue(), stored, operand)) {
        return false;
      }
    }
    return true;
  }

  private boolean compareMembers(
      String name, JsonTree value, JsonObject stored, JsonObject operand) {
    JsonTree other = operand.members().get(name);
    if (other != null && other.getToken() != JsonToken.VALUE_NULL) {
      return value.getToken() == JsonToken.VALUE_NULL
          ? operand.isImplied(name)
          : (this == IGNORING_OUTER_MEMBERS ? IGNORING_ZERO_VALUES : this).isEqual(value, other);
    }
    if (!stored.requiredNames().contains(name)) {
      return true;
    }
    if (this == EXACT) {
      return false;
    }
    return other == null
        ? this != IGNORING_ZERO_VALUES || isZeroValue(value)
        : operand.isImplied(name) && isZeroValue(value);
  }

  private static boolean isZeroValue(JsonTree value) {
    return switch (value) {
      case JsonObject object -> object.members().isEmpty();
      case JsonArray array -> array.elements().isEmpty();
      case Scalar scalar ->
          scalar.token() == JsonToken.VALUE_FALSE
              || scalar.canonicalText().equals(scalar.token().isNumeric() ? "0" : "");
    };
  }
}
