package io.revmirror.engine.extract;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import io.revmirror.engine.codec.ByteWriter;
import io.revmirror.engine.model.Limits;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Restores the {@link ImpliedMarker}s that the merge of a client before 0.7.0 drops from a row.
 * Each instance holds the objects at one path. A path includes type ids, but no array indexes.
 *
 * <p>An object keeps its markers if its names and scalars are unchanged. Any other object gets the
 * markers on which the changed and removed ones agree, unless another object there has a different
 * default. A marker is copied only to the same bytes, so an invalid one stays invalid.
 *
 * <p>It runs for puts, which have no limit on their total row size as updates do. It therefore
 * takes linear time, and builds no {@link JsonTree}, which costs several times as much.
 */
public final class MarkerTransfer {
  /** The value at [start, end) of {@code document}. An element has an empty {@code name}. */
  private static final class Node {
    final byte[] document;
    final String name;
    final int start;
    int end;
    List<Node> children = List.of();

    /** The member of the previous row whose marker this one gets. */
    @Nullable Node source;

    Node(byte[] document, String name, int start) {
      this.document = document;
      this.name = name;
      this.start = start;
    }

    boolean isScalar() {
      return document[start] != '{' && document[start] != '[';
    }

    boolean isMarked() {
      return ImpliedMarker.findMarker(document, start) != null;
    }

    boolean isEqualMember(Node other) {
      return name.equals(other.name)
          && Arrays.equals(document, start, end, other.document, other.start, other.end);
    }

    /** Returns the bytes of a scalar, and an empty string for any other value. */
    String getText() {
      return isScalar()
          ? new String(document, start, end - start, StandardCharsets.ISO_8859_1)
          : "";
    }
  }

  private final Map<String, MarkerTransfer> childrenByStep = new HashMap<>();
  private final Set<String> typeIdNames = new HashSet<>();
  private final List<Node> previousObjects = new ArrayList<>();
  private final List<Node> updatedObjects = new ArrayList<>();

  private MarkerTransfer() {}

  /** Returns whether {@code previous} may have a marker, and {@code value} is compact. */
  public static boolean mayLackMarkers(byte[] previous, byte[] value) {
    for (int offset = 0; offset < previous.length; offset++) {
      if (previous[offset] == ':' && ImpliedMarker.findMarker(previous, offset + 1) != null) {
        return isCompact(value);
      }
    }
    return false;
  }

  /**
   * Returns the compact {@code value} with markers, or unchanged if either argument is not JSON or
   * the result would be too large.
   */
  public static byte[] restoreMarkers(byte[] previous, byte[] value) {
    try {
      Node updated = parseDocument(value);
      MarkerTransfer root = new MarkerTransfer();
      root.collectObjects(parseDocument(previous), /* isPrevious= */ true);
      root.collectObjects(updated, /* isPrevious= */ false);
      root.markObjects();
      ByteWriter writer = new ByteWriter(value.length);
      int copiedEnd = writeMarkers(updated, writer, 0);
      writer.writeRaw(value, copiedEnd, value.length - copiedEnd);
      return writer.getSize() <= Limits.MAX_VALUE_BYTES ? writer.toByteArray() : value;
    } catch (InvalidValueException _) {
      return value;
    }
  }

  /** A merge writes no space between tokens, so any other value is the writer's own text. */
  private static boolean isCompact(byte[] value) {
    boolean isInString = false;
    for (int offset = 0; offset < value.length; offset++) {
      byte character = value[offset];
      if (character == '"') {
        isInString = !isInString;
      } else if (character == '\\') {
        offset++;
      } else if (!isInString && character <= ' ') {
        return false;
      }
    }
    return true;
  }

  private static Node parseDocument(byte[] document) {
    return StrictJson.parseDocument(document, parser -> readNode(parser, document, ""));
  }

  private static Node readNode(JsonParser parser, byte[] document, String name) throws IOException {
    Node node = new Node(document, name, StrictJson.getTokenOffset(parser));
    JsonToken token = parser.currentToken();
    if (token.isStructStart()) {
      node.children = new ArrayList<>(4);
      while (!parser.nextValue().isStructEnd()) {
        String childName = token == JsonToken.START_OBJECT ? parser.currentName() : "";
        node.children.add(readNode(parser, document, childName));
      }
      node.end = StrictJson.getTokenOffset(parser) + 1;
    } else if (token == JsonToken.VALUE_STRING) {
      parser.finishToken();
      node.end = (int) parser.currentLocation().getByteOffset();
    } else {
      node.end = node.start + parser.getTextLength();
    }
    return node;
  }

  /** Copies the document from {@code copiedEnd} to the last new marker, and returns that offset. */
  private static int writeMarkers(Node node, ByteWriter writer, int copiedEnd) {
    int end = copiedEnd;
    if (node.source != null) {
      int length = ImpliedMarker.getLength(node.source.document, node.source.start);
      end = node.start - 1;
      writer.writeRaw(node.document, copiedEnd, end - copiedEnd);
      writer.writeRaw(node.source.document, node.source.start - 1 - length, length);
    }
    for (Node child : node.children) {
      end = writeMarkers(child, writer, end);
    }
    return end;
  }

  private void collectObjects(Node node, boolean isPrevious) {
    if (node.document[node.start] == '[') {
      // Jackson can write a subtype as an array of its id and its value.
      String step = node.children.size() == 2 ? "[" + node.children.getFirst().getText() : "[";
      node.children.forEach(element -> collectChild(step, element, isPrevious));
      return;
    }
    MarkerTransfer subtype = findSubtype(node, isPrevious);
    if (subtype != null) {
      (isPrevious ? subtype.previousObjects : subtype.updatedObjects).add(node);
      node.children.forEach(member -> subtype.collectChild("/", member, isPrevious));
    }
  }

  private void collectChild(String step, Node node, boolean isPrevious) {
    MarkerTransfer child = node.children.isEmpty() ? null : findChild(step + node.name, isPrevious);
    if (child != null) {
      child.collectObjects(node, isPrevious);
    }
  }

  private @Nullable MarkerTransfer findSubtype(Node object, boolean isPrevious) {
    for (Node member : object.children) {
      if (ImpliedMarker.findMarker(member.document, member.start) == ImpliedMarker.TYPE_ID) {
        typeIdNames.add(member.name);
      }
    }
    String typeIds = typeIdNames.isEmpty() ? "" : formatSignature(object, typeIdNames);
    return typeIds.isEmpty() ? this : findChild("{" + typeIds, isPrevious);
  }

  private @Nullable MarkerTransfer findChild(String step, boolean isPrevious) {
    return isPrevious
        ? childrenByStep.computeIfAbsent(step, _ -> new MarkerTransfer())
        : childrenByStep.get(step);
  }

  private void markObjects() {
    childrenByStep.values().forEach(MarkerTransfer::markObjects);
    if (updatedObjects.isEmpty()) {
      return;
    }
    Map<String, List<Node>> originsBySignature = new HashMap<>();
    for (Node object : previousObjects.reversed()) {
      originsBySignature
          .computeIfAbsent(formatSignature(object, null), _ -> new ArrayList<>(1))
          .add(object);
    }
    Set<Node> removedObjects = new LinkedHashSet<>(previousObjects);
    List<Node> changedObjects = new ArrayList<>();
    for (Node object : updatedObjects) {
      List<Node> origins = originsBySignature.get(formatSignature(object, null));
      if (origins == null) {
        changedObjects.add(object);
        continue;
      }
      Node origin = origins.size() > 1 ? origins.removeLast() : origins.getFirst();
      removedObjects.remove(origin);
      for (int index = 0; index < object.children.size(); index++) {
        copyMarker(origin.children.get(index), object.children.get(index));
      }
    }
    Map<String, Node> sourcesByName = findSharedMarkers(removedObjects);
    for (Node object : changedObjects) {
      object.children.forEach(member -> copyMarker(sourcesByName.get(member.name), member));
    }
  }

  /** Subtypes without a marked type id can have different defaults, and then share no marker. */
  private Map<String, Node> findSharedMarkers(Set<Node> removedObjects) {
    Map<String, Node> sourcesByName = new HashMap<>();
    for (Node object : removedObjects) {
      object.children.stream()
          .filter(Node::isMarked)
          .forEach(member -> sourcesByName.putIfAbsent(member.name, member));
    }
    for (Node object : previousObjects) {
      for (Node member : object.children) {
        Node source = sourcesByName.get(member.name);
        if (source != null
            && (member.isMarked()
                ? !member.isEqualMember(source)
                : member.isEqualMember(source) && removedObjects.contains(object))) {
          sourcesByName.remove(member.name);
        }
      }
    }
    return sourcesByName;
  }

  private static void copyMarker(@Nullable Node source, Node member) {
    if (source != null && source.isMarked() && source.isEqualMember(member)) {
      member.source = source;
    }
  }

  /** Returns the names and scalar values of the members in {@code names}, or of all if null. */
  private static String formatSignature(Node object, @Nullable Set<String> names) {
    StringBuilder signature = new StringBuilder();
    for (Node member : object.children) {
      if (names == null || names.contains(member.name)) {
        signature.append(member.name.length()).append(':').append(member.name);
        signature.append(member.getText()).append(',');
      }
    }
    return signature.toString();
  }
}
