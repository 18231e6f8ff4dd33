package io.revmirror.engine.extract;

import com.fasterxml.jackson.core.JsonPointer;
import io.revmirror.engine.extract.JsonTree.JsonArray;
import io.revmirror.engine.extract.JsonTree.JsonObject;
import io.revmirror.engine.model.Keys;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Edits and tests JSON values, with {@link JsonEquality} and the encoding of {@link JsonTree}. A
 * missing member counts as null, and a null {@code value} is an absent row. An edited member and
 * its parents lose their {@link ImpliedMarker}.
 *
 * <p>Each method throws an {@link InvalidValueException} that names {@code key} if an argument is
 * malformed, or if a member on the way has another type than it needs.
 */
public final class JsonUpdates {
  private static final JsonTree NULL = JsonTree.Scalar.NULL;

  private JsonUpdates() {}

  /** Returns {@code value} after the JSON Merge Patch {@code patch} of RFC 7396. */
  public static byte[] applyPatch(byte[] key, byte @Nullable [] value, byte[] patch) {
    JsonTree changes = describeFailure("parse the patch for", "", key, () -> parsePatch(patch));
    return describeFailure(
        "patch the value of",
        "",
        key,
        () -> mergePatch(parseValue(value), changes).encodeDocument());
  }

  /**
   * Appends {@code element} to the array at {@code pointer}, unless it has an equal one.
   *
   * @throws InvalidValueException if no class has completed {@code element}, and a stored one may
   *     be the same object with its false, zero and empty members
   */
  public static byte[] addToSet(
      byte[] key, byte @Nullable [] value, String pointer, byte[] element) {
    return describeFailure(
        "add to",
        pointer,
        key,
        () -> {
          JsonTree added = parseValue(element);
          UnaryOperator<JsonTree> edit =
              member -> {
                List<JsonTree> elements = getElements(member);
                if (findElement(elements, stored -> JsonEquality.EXACT.isEqual(stored, added))
                    < 0) {
                  if (!isCompleted(element)) {
                    checkUnambiguous(
                        elements,
                        stored -> JsonEquality.IGNORING_ZERO_VALUES.isEqual(stored, added));
                  }
                  elements.add(added);
                }
                return new JsonArray(elements);
              };
          return replaceMember(parseValue(value), JsonIncrement.compilePointer(pointer), edit)
              .encodeDocument();
        });
  }

  /**
   * Removes every element that equals {@code element}. It creates no member and no row.
   *
   * @throws InvalidValueException if an element that would stay may be the same object, and differ
   *     only in default values
   */
  public static byte @Nullable [] removeFromSet(
      byte[] key, byte @Nullable [] value, String pointer, byte[] element) {
    Supplier<Optional<byte[]>> removal =
        () -> {
          JsonTree root = parseValue(value);
          JsonPointer path = JsonIncrement.compilePointer(pointer);
          List<JsonTree> elements = getElements(findMember(root, path));
          JsonTree removed = parseValue(element);
          boolean isTyped = isCompleted(element);
          boolean isExact =
              Keys.hasPrefix(element, Keys.fromString(ImpliedMarker.EXACT_OPERAND_PREFIX));
          int index = findElement(elements, stored -> JsonEquality.EXACT.isEqual(stored, removed));
          if (index >= 0) {
            // Without a class, the markers of that element identify its forms without markers.
            JsonTree match = isTyped ? removed : elements.get(index);
            Predicate<JsonTree> isRemoved =
                stored ->
                    JsonEquality.EXACT.isEqual(stored, removed)
                        || JsonEquality.EXACT.isEqual(stored, match);
            checkUnambiguous(
                elements,
                stored ->
                    !isExact
                        && JsonEquality.IGNORING_ZERO_VALUES.isEqual(stored, removed)
                        && JsonEquality.IGNORING_ZERO_VALUES.isEqual(stored, match)
                        && !isRemoved.test(stored));
            elements.removeIf(isRemoved);
            return Optional.of(
                replaceMember(root, path, _ -> new JsonArray(elements)).encodeDocument());
          }
          if (!isTyped) {
            JsonEquality.makeZeroValuesOptional(removed);
          }
          JsonEquality equality =
              isTyped ? JsonEquality.IGNORING_OUTER_MEMBERS : JsonEquality.IGNORING_ANY_MEMBERS;
          checkUnambiguous(elements, stored -> !isExact && equality.isEqual(stored, removed));
          return Optional.empty();
        };
    return describeFailure("remove from", pointer, key, removal).orElse(value);
  }

  /** Returns whether the member at {@code pointer} equals {@code expected}. */
  public static boolean hasMember(byte[] key, byte[] value, String pointer, byte[] expected) {
    return describeFailure(
        "compare",
        pointer,
        key,
        () -> {
          JsonTree root = parseValue(value);
          JsonPointer path = JsonIncrement.compilePointer(pointer);
          JsonTree operand = parseValue(expected);
          JsonTree member = findMember(root, path);
          return JsonEquality.EXACT.isEqual(member, operand)
              || (operand.equals(NULL) && isImplied(root, path));
        });
  }

  /** Returns whether the non-null member at {@code path} or one of its parents is implied. */
  private static boolean isImplied(JsonTree root, JsonPointer path) {
    if (path.matches()) {
      return false;
    }
    if (root instanceof JsonArray(List<JsonTree> elements)) {
      return isImplied(elements.get(requireIndex(elements, path)), path.tail());
    }
    JsonObject object = requireObject(root, path);
    String name = path.getMatchingProperty();
    return !object.requiredNames().contains(name) || isImplied(object.getMember(name), path.tail());
  }

  private static boolean isCompleted(byte[] operand) {
    return Keys.hasPrefix(operand, Keys.fromString(ImpliedMarker.OPERAND_PREFIX));
  }

  /** Returns the index of the first element that {@code isMatch} accepts, or -1. */
  private static int findElement(List<JsonTree> elements, Predicate<JsonTree> isMatch) {
    for (int index = 0; index < elements.size(); index++) {
      if (isMatch.test(elements.get(index))) {
        return index;
      }
    }
    return -1;
  }

  private static void checkUnambiguous(List<JsonTree> elements, Predicate<JsonTree> isAmbiguous) {
    int index = findElement(elements, isAmbiguous);
    if (index >= 0) {
      throw new InvalidValueException(
          "element %d differs only in members that it or the argument lacks, which may be default values; pass that element as stored to select it, its further members as null to select another, or a typed table whose class has all its members"
              .formatted(index));
    }
  }

  /** By RFC 7396 any other value replaces the row, which a put does without ambiguity. */
  private static JsonTree parsePatch(byte[] patch) {
    if (parseValue(patch) instanceof JsonObject changes) {
      return changes;
    }
    throw new InvalidValueException(
        "a patch must be a JSON object, not a quoted object, an array of operations or a scalar, which would replace the whole row");
  }

  private static JsonTree mergePatch(JsonTree target, JsonTree patch) {
    if (!(patch instanceof JsonObject changes)) {
      return patch;
    }
    JsonObject result = target instanceof JsonObject object ? object : new JsonObject();
    if (changes.members().keySet().stream()
        .anyMatch(
            name ->
                result.isTypeId(name) && !result.getMember(name).equals(changes.getMember(name)))) {
      result.removeMarkers();
    }
    changes
        .members()
        .forEach(
            (name, change) -> {
              if (change.equals(NULL)) {
                result.removeMember(name);
              } else {
                result.putMember(
                    name,
                    mergePatch(result.getMember(name), change),
                    result.isTypeId(name) ? ImpliedMarker.TYPE_ID : null);
              }
            });
    return result;
  }

  private static JsonTree findMember(JsonTree root, JsonPointer path) {
    if (path.matches() || root.equals(NULL)) {
      return root;
    }
    JsonTree child =
        root instanceof JsonArray(List<JsonTree> elements)
            ? elements.get(requireIndex(elements, path))
            : requireObject(root, path).getMember(path.getMatchingProperty());
    return findMember(child, path.tail());
  }

  /** Returns {@code root} with the member at {@code path} edited. It creates missing parents. */
  private static JsonTree replaceMember(
      JsonTree root, JsonPointer path, UnaryOperator<JsonTree> edit) {
    if (path.matches()) {
      return edit.apply(root);
    }
    if (root instanceof JsonArray(List<JsonTree> elements)) {
      int index = requireIndex(elements, path);
      elements.set(index, replaceMember(elements.get(index), path.tail(), edit));
      return root;
    }
    JsonObject object = root.equals(NULL) ? new JsonObject() : requireObject(root, path);
    String name = path.getMatchingProperty();
    object.putMember(
        name, replaceMember(object.getMember(name), path.tail(), edit), /* marker= */ null);
    return object;
  }

  private static List<JsonTree> getElements(JsonTree member) {
    if (member instanceof JsonArray(List<JsonTree> elements)) {
      return elements;
    }
    if (!member.equals(NULL)) {
      throw StrictJson.createTypeError("the member", member.getToken(), "array");
    }
    return new ArrayList<>();
  }

  private static JsonObject requireObject(JsonTree parent, JsonPointer path) {
    if (parent instanceof JsonObject object) {
      return object;
    }
    throw StrictJson.createTypeError("the parent of " + path, parent.getToken(), "object");
  }

  private static int requireIndex(List<JsonTree> elements, JsonPointer path) {
    if (path.getMatchingIndex() < 0 || path.getMatchingIndex() >= elements.size()) {
      throw new InvalidValueException("the array has no element " + path.getMatchingProperty());
    }
    return path.getMatchingIndex();
  }

  private static JsonTree parseValue(byte @Nullable [] value) {
    return value == null ? NULL : JsonTree.parseDocument(value);
  }

  private static <T> T describeFailure(
      String action, String pointer, byte[] key, Supplier<T> operation) {
    try {
      return operation.get();
    } catch (InvalidValueException | IllegalArgumentException e) {
      String member =
          pointer.isEmpty() ? "" : Keys.toDisplayString(Keys.fromString(pointer)) + " of ";
      throw new InvalidValueException(
          "cannot %s %skey %s: %s"
              .formatted(action, member, Keys.toDisplayString(key), e.getMessage()),
          e);
    }
  }
}
