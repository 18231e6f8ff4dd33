package io.revmirror.client.internal.codec;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.annotation.JsonAlias;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.cfg.JsonNodeFeature;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Edits random documents directly, where the identity of each object is known, and gives the codec
 * only the decoded result. The put must store exactly the edited document, or be refused if the
 * documented rule says so.
 */
class JsonMergePropertyTest {
  private static final int SEED_COUNT = 1500;
  private static final ObjectMapper EXACT_MAPPER =
      new ObjectMapper()
          .enable(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS)
          .configure(JsonNodeFeature.STRIP_TRAILING_BIGDECIMAL_ZEROES, false);

  record Rights(boolean canRead) {}

  record Grant(
      String id,
      @JsonAlias("login") String user,
      String role,
      long expiresAt,
      double weight,
      JsonCodecTest.Level level,
      Rights rights) {}

  record Door(
      String name,
      long openedAt,
      Grant delegate,
      List<Grant> list,
      Set<Grant> set,
      Map<String, Grant> map) {}

  @ParameterizedTest
  @EnumSource(JacksonVersion.class)
  void storesExactlyTheEditOrRefusesByTheRule(JacksonVersion version) throws IOException {
    JsonCodec<Door> codec = TestCodecs.createCodec(version, Door.class);
    int refusalCount = 0;
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      Model model = new Model(seed);
      byte[] stored = EXACT_MAPPER.writeValueAsBytes(model.document);
      model.editDocument();
      byte[] expected = EXACT_MAPPER.writeValueAsBytes(model.document);
      Door updated = codec.decode(expected);
      String description =
          "seed " + seed + ": " + new String(stored, UTF_8) + " -> " + model.document;
      byte[] actual;
      try {
        actual = codec.encodeUpdate(stored, updated);
      } catch (IOException e) {
        assertThat(model.isRefusalExpected()).as("%s: %s", description, e).isTrue();
        refusalCount++;
        continue;
      }
      assertThat(model.isRefusalExpected()).as(description).isFalse();
      assertThat(toComparable("", EXACT_MAPPER.readTree(actual)))
          .as(description)
          .isEqualTo(toComparable("", EXACT_MAPPER.readTree(expected)));
    }
    assertThat(refusalCount).isBetween(SEED_COUNT / 10, SEED_COUNT / 2);
  }

  /** Ignores the order of members and of the set, but not the scale of a number. */
  private static Object toComparable(String name, JsonNode node) {
    if (node.isObject()) {
      Map<String, Object> members = new TreeMap<>();
      node.forEachEntry((key, value) -> members.put(key, toComparable(key, value)));
      return members;
    }
    if (!node.isArray()) {
      return node.toString();
    }
    Stream<String> elements =
        node.valueStream().map(element -> toComparable("", element).toString());
    return (name.equals("set") ? elements.sorted() : elements).toList();
  }

  private static final class Model {
    final ObjectNode document = EXACT_MAPPER.createObjectNode();
    private final Random random;
    private int nextSerial;
    private boolean editsUnknownWithoutId;
    private boolean removesUnknown;
    private boolean writesUnidentifiedObject;

    Model(int seed) throws IOException {
      random = new Random(seed);
      putOptionalMember(document, "name", "null", "'front'");
      putOptionalMember(document, "openedAt", "null", "0", "'7'");
      putOptionalMember(document, "extra", "1.50", "{'a':[1]}");
      document.set("delegate", createStoredGrant());
      for (int count = 1 + random.nextInt(4); count > 0; count--) {
        document.withArrayProperty("list").add(createStoredGrant());
        document.withArrayProperty("set").add(createStoredGrant());
        document.withObjectProperty("map").set("key" + count, createStoredGrant());
      }
    }

    boolean isRefusalExpected() {
      return editsUnknownWithoutId || (removesUnknown && writesUnidentifiedObject);
    }

    void editDocument() throws IOException {
      putOptionalMember(document, "name", "'back'");
      putOptionalMember(document, "openedAt", "9");
      switch (random.nextInt(6)) {
        case 0 -> editGrant(document.get("delegate"));
        case 1 -> recordRemoval(document.replace("delegate", document.nullNode()));
        default -> {}
      }
      for (String name : List.of("list", "set")) {
        ArrayNode array = document.withArrayProperty(name);
        int index = random.nextInt(array.size());
        switch (random.nextInt(6)) {
          case 0 -> editGrant(array.get(index));
          case 1 -> recordRemoval(array.remove(index));
          case 2 -> array.insert(index, createNewGrant());
          default -> {}
        }
        if (!array.isEmpty() && random.nextBoolean()) {
          array.add(array.remove(0));
        }
      }
      ObjectNode map = document.withObjectProperty("map");
      switch (random.nextInt(6)) {
        case 0 -> editGrant(map.get("key1"));
        case 1 -> recordRemoval(map.remove("key1"));
        case 2 -> map.set("added", createNewGrant());
        default -> {}
      }
    }

    private void editGrant(JsonNode node) {
      ObjectNode grant = (ObjectNode) node;
      if (!grant.hasNonNull("id")) {
        writesUnidentifiedObject = true;
        editsUnknownWithoutId |= hasUnknownData(grant);
      }
      switch (random.nextInt(3)) {
        case 0 -> grant.put("role", "admin");
        case 1 -> grant.put("expiresAt", grant.path("expiresAt").asLong() == 0 ? 8 : 0);
        default -> grant.put("user", "user" + nextSerial++).remove("login");
      }
    }

    private void recordRemoval(JsonNode grant) {
      removesUnknown |= hasUnknownData(grant);
    }

    private static boolean hasUnknownData(JsonNode grant) {
      return grant.findValue("extra") != null || grant.path("level").asText().equals("ROOT");
    }

    private JsonNode createNewGrant() {
      writesUnidentifiedObject = true;
      String id = random.nextBoolean() ? null : "id" + nextSerial++;
      return EXACT_MAPPER.valueToTree(
          new Grant(id, "user" + nextSerial++, null, 0, 1.1, null, null));
    }

    private ObjectNode createStoredGrant() throws IOException {
      ObjectNode grant = EXACT_MAPPER.createObjectNode();
      grant.put(random.nextBoolean() ? "user" : "login", "user" + nextSerial++);
      putOptionalMember(
          grant, "id", "null", "'id" + nextSerial + "'", Integer.toString(nextSerial));
      putOptionalMember(grant, "role", "null", "'reader'");
      putOptionalMember(grant, "expiresAt", "null", "0", "5", "'5'");
      putOptionalMember(grant, "weight", "1", "1.1", "1.10", "0.12345678901234567890123");
      putOptionalMember(grant, "level", "null", "'READ'", "'WRITE'", "'UNKNOWN'", "'ROOT'");
      putOptionalMember(grant, "rights", "null", "{}", "{'canRead':true}", "{'extra':true}");
      if (random.nextBoolean()) {
        putOptionalMember(grant, "extra", "null", Integer.toString(nextSerial));
      }
      return grant;
    }

    /** Sets member {@code name} to one of {@code values}, or leaves it as it is. */
    private void putOptionalMember(ObjectNode object, String name, String... values)
        throws IOException {
      int index = random.nextInt(values.length + 1);
      if (index < values.length) {
        object.set(name, EXACT_MAPPER.readTree(TestCodecs.toJson(values[index])));
      }
    }
  }
}
