package io.revmirror.client.internal.codec;

import static io.revmirror.client.internal.codec.TestCodecs.toSingleQuoted;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonInclude.Include;
import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.revmirror.client.internal.codec.TypedOperands.Role;
import io.revmirror.engine.extract.InvalidValueException;
import io.revmirror.engine.extract.JsonUpdates;
import io.revmirror.engine.extract.MarkerTransfer;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Applies seeded puts, merges and set updates to a row of each class, and compares it with a list
 * of complete elements. Every element has the members user, level, active and door.
 */
@SuppressWarnings({"UnusedVariable", "EffectivelyPrivate"}) // Jackson uses them.
class SetUpdatePropertyTest {
  private static final byte[] KEY = {'k'};
  private static final String POINTER = "/members";
  private static final ObjectMapper MAPPER = new ObjectMapper();

  interface Principal {}

  record Plain(String user, int level, boolean active, Integer door) {}

  @JsonInclude(Include.NON_DEFAULT)
  record Sparse(String user, int level, boolean active, Integer door) implements Principal {}

  @JsonInclude(Include.NON_NULL)
  record Nullable(String user, int level, boolean active, Integer door) {}

  @JsonInclude(Include.NON_DEFAULT)
  static final class Initialized {
    public String user;
    public int level = 1;
    public boolean active = true;
    public Integer door;
  }

  /** The mapper omits false and 0, but a missing member decodes to true and null. */
  static final class Inverted {
    public String user;
    public int level;

    @JsonInclude(Include.NON_DEFAULT)
    public boolean active = true;

    @JsonInclude(Include.NON_DEFAULT)
    public Integer door;
  }

  record PlainGroup(String name, List<Plain> members) {}

  record SparseGroup(String name, List<Sparse> members) {}

  record NullableGroup(String name, List<Nullable> members) {}

  record InitializedGroup(String name, List<Initialized> members) {}

  record InvertedGroup(@JsonInclude(Include.NON_EMPTY) String name, List<Inverted> members) {
    InvertedGroup {
      Objects.requireNonNull(name);
    }
  }

  record PrincipalGroup(
      String name,
      @JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "type")
          @JsonSubTypes(@JsonSubTypes.Type(value = Sparse.class, name = "user"))
          List<Principal> members) {}

  static Stream<Arguments> listClasses() {
    return Stream.of(JacksonVersion.values())
        .flatMap(
            version ->
                Stream.of(
                        PlainGroup.class,
                        SparseGroup.class,
                        NullableGroup.class,
                        InitializedGroup.class,
                        InvertedGroup.class,
                        PrincipalGroup.class)
                    .map(type -> Arguments.of(version, type)));
  }

  @ParameterizedTest
  @MethodSource("listClasses")
  void rowAgreesWithTheModel(JacksonVersion version, Class<?> type) throws IOException {
    for (int seed = 0; seed < 10; seed++) {
      Run<?> run = new Run<>(version, type, new Random(seed));
      for (int step = 0; step < 60; step++) {
        String previous = toSingleQuoted(run.row);
        String operation = run.applyOperation();
        run.checkRow("seed %d, step %d: %s on %s".formatted(seed, step, operation, previous));
      }
    }
  }

  private static final class Run<T> {
    private final JsonCodec<JsonNode> trees =
        TestCodecs.createCodec(JacksonVersion.JACKSON_2, JsonNode.class);
    private final List<ObjectNode> model = new ArrayList<>();
    private final Class<T> type;
    private final JsonCodec<T> codec;
    private final Random random;
    private byte[] row;

    Run(JacksonVersion version, Class<T> type, Random random) throws IOException {
      this.type = type;
      this.codec = TestCodecs.createCodec(version, type);
      this.random = random;
      this.row = codec.encode(toValue(model));
    }

    String applyOperation() throws IOException {
      ObjectNode element =
          model.isEmpty() || random.nextBoolean()
              ? drawElement()
              : model.get(random.nextInt(model.size())).deepCopy();
      int operation = random.nextInt(8);
      switch (operation) {
        case 0 -> {
          model.add(element);
          row = codec.encode(toValue(model));
        }
        case 1, 2 -> {
          byte[] operand = encodeOperand(omitMembers(element), Role.ADDED_ELEMENT);
          row = JsonUpdates.addToSet(KEY, row, POINTER, operand);
          if (!model.contains(element)) {
            model.add(element);
          }
        }
        case 3, 4 -> removeElement(element, /* isTyped= */ operation == 3);
        default -> mergeRow(operation - 5);
      }
      return "operation %d with %s".formatted(operation, element);
    }

    private void removeElement(ObjectNode element, boolean isTyped) throws IOException {
      JsonNode configured = toConfiguredForm(element);
      if (!isTyped && !toElement(configured).equals(element)) {
        return; // The mapper's form is that of another element.
      }
      JsonNode argument = isTyped ? omitMembers(element) : configured;
      try {
        byte[] operand =
            isTyped
                ? encodeOperand(argument, Role.REMOVED_ELEMENT)
                : MAPPER.writeValueAsBytes(argument);
        row = JsonUpdates.removeFromSet(KEY, row, POINTER, operand);
        model.removeIf(element::equals);
      } catch (InvalidValueException e) {
        if (isTyped || model.contains(element)) {
          assertThat(argument.has("door")).as("refused %s: %s", argument, e).isFalse();
        }
        if (isTyped) {
          assertThat(toConfiguredForm(element.deepCopy().put("door", 0)))
              .as("the mapper writes a door of 0 like null; refused: %s", e)
              .isEqualTo(configured);
        }
        assertThat(model)
            .as("refused: %s", e)
            .anyMatch(other -> isSimilar(other, element, isTyped));
        // A typed argument that names every member is never ambiguous.
        byte[] operand = encodeOperand(element, Role.REMOVED_ELEMENT);
        row = JsonUpdates.removeFromSet(KEY, row, POINTER, operand);
        model.removeIf(element::equals);
      }
    }

    /** Only a door of 0 can make the removal of a present element, or a typed one, ambiguous. */
    private boolean isSimilar(ObjectNode stored, ObjectNode element, boolean isTyped) {
      if (isTyped || model.contains(element)) {
        return element.get("door").isNull() && stored.equals(element.deepCopy().put("door", 0));
      }
      JsonNode operand = toConfiguredForm(element);
      return operand
          .propertyStream()
          .allMatch(
              member ->
                  member.getValue().equals(stored.get(member.getKey()))
                      || (stored.get(member.getKey()).isNull() && member.getValue().asInt(1) == 0));
    }

    /** Renames one element through the class, a tree, or a client that drops the markers. */
    private void mergeRow(int writerIndex) throws IOException {
      if (model.isEmpty()) {
        return;
      }
      int index = random.nextInt(model.size());
      String user = drawUser();
      model.get(index).put("user", user);
      JsonNode tree = trees.decode(row);
      ((ObjectNode) tree.get("members").get(index)).put("user", user);
      try {
        row =
            switch (writerIndex) {
              case 0 -> codec.encodeUpdate(row, toValue(model));
              case 1 -> trees.encodeUpdate(row, tree);
              default -> MarkerTransfer.restoreMarkers(row, MAPPER.writeValueAsBytes(tree));
            };
      } catch (IOException e) {
        assertThat(e).hasMessageContaining("no unique id");
        row = codec.encode(toValue(model));
      }
    }

    /** An index reads the stored members, so each one that is not null must be stored. */
    void checkRow(String description) throws IOException {
      List<ObjectNode> elements = new ArrayList<>();
      for (JsonNode stored : MAPPER.readTree(row).get("members")) {
        elements.add(((ObjectNode) stored).set("door", stored.get("door")));
      }
      assertThat(elements).as(description).isEqualTo(model);
    }

    private ObjectNode drawElement() {
      ObjectNode element = MAPPER.createObjectNode();
      if (type == PrincipalGroup.class) {
        element.put("type", "user");
      }
      element.put("user", drawUser()).put("level", random.nextInt(2));
      element.put("active", random.nextBoolean());
      return element.put("door", random.nextBoolean() ? null : Integer.valueOf(random.nextInt(2)));
    }

    private String drawUser() {
      return random.nextBoolean() ? "ann" : "bob";
    }

    /** Leaves out random members, as long as the operand decodes to {@code element}. */
    private JsonNode omitMembers(ObjectNode element) {
      ObjectNode operand = element.deepCopy();
      for (String name : List.of("level", "active", "door")) {
        ObjectNode shorter = operand.deepCopy().without(name);
        if (random.nextBoolean() && toElement(shorter).equals(element)) {
          operand = shorter;
        }
      }
      return operand;
    }

    private byte[] encodeOperand(JsonNode operand, Role role) throws IOException {
      return codec.getOperands().completeOperand(POINTER, MAPPER.writeValueAsBytes(operand), role);
    }

    private JsonNode toConfiguredForm(JsonNode element) {
      return MAPPER.valueToTree(toValue(List.of(element))).get("members").get(0);
    }

    /** Returns {@code operand} with the values that the class gives to its missing members. */
    private ObjectNode toElement(JsonNode operand) {
      ObjectNode element = MAPPER.createObjectNode();
      element.put("level", type == InitializedGroup.class ? 1 : 0).putNull("door");
      element.put("active", type == InitializedGroup.class || type == InvertedGroup.class);
      return element.setAll((ObjectNode) operand);
    }

    private T toValue(List<? extends JsonNode> elements) {
      ObjectNode group = MAPPER.createObjectNode().put("name", "");
      ArrayNode members = group.putArray("members");
      elements.forEach(members::add);
      return MAPPER.convertValue(group, type);
    }
  }
}
