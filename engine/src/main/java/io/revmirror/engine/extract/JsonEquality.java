package io.revmirror.engine.extract;

import com.fasterxml.jackson.core.JsonToken;
import io.revmirror.engine.extract.JsonTree.JsonArray;
import io.revmirror.engine.extract.JsonTree.JsonObject;
import io.revmirror.engine.extract.JsonTree.Scalar;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/**
 * Compares a stored value with the operand of a set update or value guard. They are equal if they
 * differ only in the order of members, in escapes, in the notation of numbers, or in members that
 * are missing, null or {@linkplain ImpliedMarker implied} on both sides.
 */
final class JsonEquality {
  private JsonEquality() {}

  static boolean isEqual(JsonTree stored, JsonTree operand) {
    return compareValues(stored, operand, _ -> false);
  }

  /**
   * Like {@link #isEqual}, but also ignores the stored members that {@code operand} lacks and that
   * are false, zero or empty. Only their class tells whether they differ from missing ones.
   */
  static boolean isEqualWithoutDefaults(JsonTree stored, JsonTree operand) {
    return compareValues(stored, operand, JsonEquality::isDefaultValue);
  }

  /** {@code isIgnored} selects among the stored members that {@code operand} lacks. */
  private static boolean compareValues(
      JsonTree stored, JsonTree operand, Predicate<JsonTree> isIgnored) {
    return switch (stored) {
      case Scalar scalar -> scalar.equals(operand);
      case JsonObject object ->
          operand instanceof JsonObject other && compareObjects(object, other, isIgnored);
      case JsonArray array ->
          operand instanceof JsonArray other
              && compareElements(array.elements(), other.elements(), isIgnored);
    };
  }

  private static boolean compareElements(
      List<JsonTree> stored, List<JsonTree> operand, Predicate<JsonTree> isIgnored) {
    boolean isEqual = stored.size() == operand.size();
    for (int index = 0; isEqual && index < stored.size(); index++) {
      isEqual = compareValues(stored.get(index), operand.get(index), isIgnored);
    }
    return isEqual;
  }

  private static boolean compareObjects(
      JsonObject stored, JsonObject operand, Predicate<JsonTree> isIgnored) {
    // Visiting the operand's null members for each element of a set would take quadratic time.
    if (!stored.members().keySet().containsAll(operand.requiredNames())) {
      return false;
    }
    for (Map.Entry<String, JsonTree> member : stored.members().entrySet()) {
      String name = member.getKey();
      JsonTree other = operand.members().get(name);
      boolean isEqual =
          (!stored.requiredNames().contains(name) && !operand.requiredNames().contains(name))
              || (other == null
                  ? isIgnored.test(member.getValue())
                  : compareValues(member.getValue(), other, isIgnored));
      if (!isEqual) {
        return false;
      }
    }
    return true;
  }

  private static boolean isDefaultValue(JsonTree value) {
    return switch (value) {
      case JsonObject object -> object.members().isEmpty();
      case JsonArray array -> array.elements().isEmpty();
      case Scalar scalar ->
          scalar.token() == JsonToken.VALUE_FALSE
              || scalar.canonicalText().equals(scalar.token().isNumeric() ? "0" : "");
    };
  }
}
