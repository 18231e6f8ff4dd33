package io.revmirror.engine.extract;

import com.fasterxml.jackson.core.JsonPointer;
import io.revmirror.engine.extract.JsonTree.JsonArray;
import io.revmirror.engine.extract.JsonTree.JsonObject;
import io.revmirror.engine.model.Keys;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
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
  private static final JsonTree NULL = JsonTree.parseDocument(Keys.fromString("null"));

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

  /** Appends {@code element} to the array at {@code pointer}, unless it has an equal one. */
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
                if (elements.stream().noneMatch(stored -> JsonEquality.isEqual(stored, added))) {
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
   * @throws InvalidValueException if no element is equal, but one may be the same object with its
   *     default values stored
   */
  public static byte @Nullable [] removeFromSet(
      byte[] key, byte @Nullable [] value, String pointer, byte[] element) {
    Supplier<Optional<byte[]>> removal =
        () -> {
          JsonTree root = parseValue(value);
          JsonPointer path = JsonIncrement.compilePointer(pointer);
          List<JsonTree> elements = getElements(findMember(root, path));
          JsonTree removed = parseValue(element);
          if (elements.removeIf(stored -> JsonEquality.isEqual(stored, removed))) {
            return Optional.of(
                replaceMember(root, path, _ -> new JsonArray(elements)).encodeDocument());
          }
          checkUnambiguous(elements, removed);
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
          return JsonEquality.isEqual(member, operand)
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
    return !object.requiredNames().contains(name)
        || isImplied(getMember(object, name), path.tail());
  }

  private static void checkUnambiguous(List<JsonTree> elements, JsonTree removed) {
    for (int index = 0; index < elements.size(); index++) {
      if (JsonEquality.isEqualWithoutDefaults(elements.get(index), removed)) {
        throw new InvalidValueException(
            "no element is equal, but element %d differs only in members that are false, 0 or empty and that the argument lacks; pass those members with their values to remove it, or as null to keep it"
                .formatted(index));
      }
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
    changes
        .members()
        .forEach(
            (name, change) -> {
              if (change.equals(NULL)) {
                result.removeMember(name);
              } else {
                result.putMember(
                    name, mergePatch(getMember(result, name), change), /* isImplied= */ false);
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
            : getMember(requireObject(root, path), path.getMatchingProperty());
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
        name, replaceMember(getMember(object, name), path.tail(), edit), /* isImplied= */ false);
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

  private static JsonTree getMember(JsonObject object, String name) {
    return object.members().getOrDefault(name, NULL);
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
