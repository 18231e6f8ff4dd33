package io.revmirror.client.internal.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonAlias;
import com.fasterxml.jackson.annotation.JsonEnumDefaultValue;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonMerge;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.Nulls;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.revmirror.client.internal.codec.jackson2.Jackson2Binding;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.EnumSource;

@ParameterizedClass
@EnumSource(JacksonVersion.class)
class JsonCodecTest {
  enum Level {
    READ,
    WRITE,
    @JsonEnumDefaultValue
    UNKNOWN
  }

  record Grant(String user, String role, long expiresAt) {}

  record Device(String owner, Grant delegate, List<Grant> grants) {}

  record Stop(int id, String region) {}

  @JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "type")
  @JsonSubTypes({
    @JsonSubTypes.Type(value = User.class, name = "user"),
    @JsonSubTypes.Type(value = Team.class, name = "team")
  })
  interface Subject {}

  record User(String id, String name, int age) implements Subject {}

  record Team(String id, int size) implements Subject {}

  private static final Grant ANN = new Grant("ann", null, 0);
  private static final Grant BOB = new Grant("bob", null, 0);
  private static final Grant EVE = new Grant("eve", null, 0);
  private static final String NEW_EVE = "{'user':'eve','role':null,'expiresAt':0}";
  private static final String GRANTS = "{'grants':[{'user':'ann','x':1},{'user':'bob','x':2}]}";

  private final JacksonVersion version;

  JsonCodecTest(JacksonVersion version) {
    this.version = version;
  }

  @Test
  void keepsUnknownMembersAndExactNumbers() throws IOException {
    record Position(double latitude) {}
    record Truck(String owner, Position position, double price) {}
    String stored =
        "{'big':123456789012345678901234567890,'owner':'acme','position':{'latitude':0.12345678901234567890123,'height':1.50e+3},'price':1.10,'zero':-0.0}";
    assertThat(putValue(stored, new Truck("globex", new Position(0.12345678901234568), 1.1)))
        .isEqualTo(stored.replace("acme", "globex"));
  }

  @Test
  void absentAndNullMembersStayAsStored() throws IOException {
    Grant admin = new Grant("ann", "admin", 0);
    for (String grant :
        List.of(
            "{'user':'ann','role':'reader'}", "{'user':'ann','role':'reader','expiresAt':null}")) {
      String expected = grant.replace("reader", "admin");
      assertThat(putValue(grant, admin)).isEqualTo(expected);
      assertThat(putValue("{'delegate':" + grant + "}", new Device(null, admin, null)))
          .isEqualTo("{'delegate':" + expected + "}");
      assertThat(putValue("{'grants':[" + grant + "]}", createDevice(admin)))
          .isEqualTo("{'grants':[" + expected + "]}");
    }
    assertThat(putValue("{'user':'ann','role':'reader','expiresAt':5}", ANN))
        .isEqualTo("{'user':'ann','role':null,'expiresAt':0}");
  }

  @Test
  void refusesToChangeAnObjectWithUnknownMembersAndNoId() {
    assertRefused(
        "{'delegate':{'user':'ann','canUnlock':true}}",
        new Device(null, EVE, null),
        "'/delegate' holds a member 'canUnlock'");
    assertRefused(GRANTS, createDevice(ANN, EVE), "'/grants/1'");
    assertRefused(GRANTS, createDevice(ANN, new Grant("bob", "admin", 0)), "'/grants/1'");
  }

  @Test
  void refusesToChangeTheOwnerOfNestedUnknownData() {
    record Rights(boolean canRead) {}
    record Delegate(String user, Rights rights, Level level) {}
    record Door(Delegate delegate) {}
    assertRefused(
        "{'delegate':{'user':'ann','rights':{'canUnlock':true}}}",
        new Door(new Delegate("eve", new Rights(false), null)),
        "'/delegate'");
    assertRefused(
        "{'delegate':{'user':'ann','level':'ROOT'}}",
        new Door(new Delegate("eve", null, Level.UNKNOWN)),
        "'/delegate'");
  }

  @Test
  void refusesToMoveAnObjectWithUnknownMembers() {
    assertRefused(GRANTS, new Device(null, BOB, List.of(ANN)), "'/grants/1'");
  }

  @Test
  void replacesANestedObjectInTwoPuts() throws IOException {
    String removed =
        putValue("{'delegate':{'user':'ann','x':1},'y':2}", new Device(null, null, null));
    assertThat(putValue(removed, new Device(null, EVE, null)))
        .isEqualTo("{'delegate':" + NEW_EVE + ",'y':2}");
  }

  @Test
  void unknownMembersFollowUnchangedElements() throws IOException {
    assertThat(putValue(GRANTS, createDevice(BOB, EVE, ANN)))
        .isEqualTo("{'grants':[{'user':'bob','x':2}," + NEW_EVE + ",{'user':'ann','x':1}]}");
    assertThat(putValue(GRANTS, createDevice(BOB))).isEqualTo("{'grants':[{'user':'bob','x':2}]}");
  }

  @Test
  void refusesToChooseAmongElementsThatDecodeEqually() {
    assertRefused(GRANTS.replace("bob", "ann"), createDevice(ANN), "no unique id");
    assertRefused(
        "{'grants':[{'user':'ann'},{'user':'bob','expiresAt':0}]}",
        createDevice(EVE),
        "no unique id");
  }

  @Test
  void onlyAStoredUniqueIdIdentifiesAnObject() throws IOException {
    record Plan(String name, List<Stop> stops) {}
    record Route(Plan plan) {}
    String stored = "{'plan':{'stops':[{'id':1,'x':1},{'id':2,'region':'us','x':2}]}}";
    assertThat(
            putValue(
                stored, new Route(new Plan(null, List.of(new Stop(2, "eu"), new Stop(1, null))))))
        .isEqualTo("{'plan':{'stops':[{'id':2,'region':'eu','x':2},{'id':1,'x':1}]}}");
    assertRefused("[{'id':1,'x':1}]", new Stop[] {new Stop(2, null)}, "'/0'");
    assertRefused("[{'region':'us','x':1}]", new Stop[] {new Stop(0, "eu")}, "'/0'");
    assertRefused("[{'id':null,'x':1}]", new Stop[] {new Stop(0, "eu")}, "'/0'");
    assertRefused("[{'id':1,'x':1}]", new Stop[] {new Stop(1, "eu"), new Stop(1, "us")}, "'/0'");
  }

  @Test
  void mapEntriesAreIndependent() throws IOException {
    record Door(Map<String, Grant> slots) {}
    String stored = "{'slots':{'a/~':{'user':'ann','x':1},'b':{'user':'bob','x':2}}}";
    assertThat(putValue(stored, new Door(Map.of("b", BOB))))
        .isEqualTo("{'slots':{'b':{'user':'bob','x':2}}}");
    assertThat(putValue(stored, new Door(Map.of("a/~", ANN, "b", BOB, "c", EVE))))
        .isEqualTo(stored.replace("2}", "2},'c':" + NEW_EVE));
    assertRefused(stored, new Door(Map.of("a/~", ANN, "b", EVE)), "'/slots/b'");
    assertRefused(stored, new Door(Map.of("a/~", ANN, "c", BOB)), "'/slots/b'");
  }

  @Test
  void refusesToDuplicateAMapKeyThatIsSpelledDifferently() {
    record Quota(Map<Integer, String> limits) {}
    assertRefused("{'limits':{'01':'a'}}", new Quota(Map.of(1, "b")), "'/limits'");
    assertRefused("{'limits':{'01':'a'}}", new Quota(Map.of()), "'/limits'");
  }

  @Test
  void setKeepsEveryStoredElementOfARemainingValue() throws IOException {
    record Group(String name, Set<Grant> members) {}
    String stored = "{'members':[{'user':'bob','x':1},{'user':'ann','x':2},{'user':'bob','x':3}]}";
    assertThat(putValue(stored, new Group("g", Set.of(ANN, BOB))))
        .isEqualTo(stored.replace("]", "],'name':'g'"));
    assertThat(putValue(stored, new Group(null, Set.of(BOB))))
        .isEqualTo("{'members':[{'user':'bob','x':1},{'user':'bob','x':3}]}");
    assertThat(putValue(stored, new Group(null, Set.of(ANN))))
        .isEqualTo("{'members':[{'user':'ann','x':2}]}");
  }

  @Test
  void aliasStaysUntilItsValueChanges() throws IOException {
    record Renamed(@JsonAlias("tenant") String owner, int year) {}
    record Parent(Renamed child) {}
    assertThat(putValue("{'child':{'tenant':'a','year':1}}", new Parent(new Renamed("a", 2))))
        .isEqualTo("{'child':{'tenant':'a','year':2}}");
    assertThat(putValue("{'tenant':'a','year':1}", new Renamed("b", 1)))
        .isEqualTo("{'year':1,'owner':'b'}");
    assertThat(putValue("{'owner':'a','tenant':'a','year':1}", new Renamed(null, 1)))
        .isEqualTo("{'owner':null,'year':1}");
  }

  @Test
  void memberThatTheClassOmitsIsNotUnknown() throws IOException {
    @JsonInclude(JsonInclude.Include.NON_EMPTY)
    record Note(String text, String author, List<String> tags) {}
    record Parent(Note note) {}
    String stored = "{'note':{'text':'a','author':null,'tags':[]}}";
    assertThat(putValue(stored, new Parent(new Note("b", null, List.of()))))
        .isEqualTo("{'note':{'text':'b','author':null,'tags':[]}}");
    assertThat(putValue(stored, new Parent(new Note(null, null, List.of()))))
        .isEqualTo("{'note':{'author':null,'tags':[]}}");
    assertThat(putValue("[{'text':'a','author':null}]", new Note[] {new Note("b", null, null)}))
        .isEqualTo("[{'text':'b','author':null}]");
  }

  @Test
  void unknownEnumConstantStaysUntilItIsChanged() throws IOException {
    record Access(String user, Level level, List<Level> history) {}
    String stored = "{'user':'ann','level':'ROOT','history':['ROOT','OWNER']}";
    assertThat(
            putValue(
                stored,
                new Access(
                    "bob", Level.UNKNOWN, List.of(Level.READ, Level.UNKNOWN, Level.UNKNOWN))))
        .isEqualTo("{'user':'bob','level':'ROOT','history':['READ','ROOT','OWNER']}");
    assertThat(putValue(stored, new Access("ann", Level.WRITE, List.of())))
        .isEqualTo("{'user':'ann','level':'WRITE','history':[]}");
  }

  @Test
  void defaultIsStoredOnlyIfTheChangeWouldAlterIt() throws IOException {
    record Account(String user, String label, int age) {
      Account {
        label = label == null ? user : label;
      }
    }
    assertThat(putValue("{'user':'ann'}", new Account("ann", "ann", 1)))
        .isEqualTo("{'user':'ann','age':1}");
    assertThat(putValue("{'user':'ann'}", new Account("eve", "ann", 0)))
        .isEqualTo("{'user':'eve','label':'ann'}");
  }

  @Test
  void mergesPolymorphicValues() throws IOException {
    record Policy(List<Subject> subjects) {}
    String stored =
        "{'subjects':[{'id':'u','type':'user','name':'ann','x':1},{'type':'team','size':2}]}";
    assertThat(putValue(stored, new Policy(List.of(new User("u", "eve", 0), new Team(null, 3)))))
        .isEqualTo(stored.replace("ann", "eve").replace('2', '3'));
    assertRefused(
        stored, new Policy(List.of(new Team("u", 1), new Team(null, 2))), "'/subjects/0'");
  }

  @Test
  void mergesAClassWhoseEncodingVaries() throws IOException {
    record Traced(String owner) {
      @JsonProperty
      @SuppressWarnings("UnusedMethod") // Jackson calls it.
      UUID getTraceId() {
        return UUID.randomUUID();
      }
    }
    assertThat(putValue("{'owner':'a','x':1}", new Traced("b")))
        .startsWith("{'owner':'b','x':1,'traceId':");
  }

  @Test
  void refusesToMergeIntoAnUndecodableRow() {
    assertRefused("{'user':'ann','expiresAt':'never'}", ANN, "never");
    assertRefused("{'user':'ann','x':1,'x':2}", EVE, "Duplicate");
  }

  @Test
  void limitsTheWorkForElementsWithoutAUniqueMember() throws IOException {
    List<Grant> grants =
        IntStream.range(0, 400)
            .mapToObj(index -> new Grant("u" + index / 20, "r" + index % 20, 0))
            .toList();
    List<String> elements =
        grants.stream()
            .map(grant -> "{'user':'%s','role':'%s','x':1}".formatted(grant.user(), grant.role()))
            .toList();
    Device updated = new Device(null, null, grants.subList(1, 400));
    assertThat(putValue("{'grants':" + elements + "}", updated))
        .isEqualTo("{'grants':[" + String.join(",", elements.subList(1, 400)) + "]}");
    assertRefused(
        "{'y':'" + "y".repeat(500_000) + "','grants':" + elements + "}", updated, "limit");
  }

  @Test
  void rejectsLossyOrMalformedValues() {
    for (String json : List.of("", "null", "{'expiresAt':1} {}", "{")) {
      assertThatThrownBy(
              () -> TestCodecs.createCodec(version, Grant.class).decode(TestCodecs.toJson(json)))
          .as(json)
          .isInstanceOf(IOException.class);
    }
    assertThatThrownBy(
            () ->
                new Jackson2Binding<>(Grant.class)
                    .readValue(TestCodecs.toJson("{'expiresAt':1.5}")))
        .isInstanceOf(IOException.class);
  }

  static final class Member {
    @JsonInclude(JsonInclude.Include.NON_DEFAULT)
    public boolean active = true;

    @JsonInclude(JsonInclude.Include.NON_NULL)
    public String plan = "free";

    @JsonInclude(JsonInclude.Include.NON_EMPTY)
    public List<String> roles = List.of("viewer");

    @JsonInclude(JsonInclude.Include.NON_EMPTY)
    public String text;
  }

  @Test
  void writesAnOmittedMemberThatWouldDecodeToItsInitialValue() throws IOException {
    record Club(List<Member> members) {}
    Member member = new Member();
    member.active = false;
    member.roles = List.of();
    member.plan = null;
    member.text = "";
    String expected = "{'active':false,'plan':null,'roles':[],'text':''}";
    String stored = "{'active':true,'plan':'paid','roles':['admin']}";

    assertThat(putValue(stored, member)).isEqualTo(expected);
    assertThat(putValue(stored.replace("}", ",'x':1}"), member))
        .isEqualTo(expected.replace(",'text'", ",'x':1,'text'"));
    assertThat(
            TestCodecs.toSingleQuoted(
                TestCodecs.createCodec(version, Club.class).encode(new Club(List.of(member)))))
        .isEqualTo("{'members':[" + expected.replace("'text':", "'text':") + "]}");
  }

  @Test
  void omittedMembersOfAReorderedSetStayOmitted() throws IOException {
    @JsonInclude(JsonInclude.Include.NON_NULL)
    record Contact(String email, String phone) {}
    record Book(Set<Contact> contacts) {}
    List<Contact> contacts = List.of(new Contact("a", null), new Contact(null, "1"));
    JsonCodec<Book> codec = TestCodecs.createCodec(version, Book.class);

    assertThat(TestCodecs.toSingleQuoted(codec.encode(new Book(new LinkedHashSet<>(contacts)))))
        .isEqualTo("{'contacts':[{'email':'a'},{'phone':'1'}]}");
    assertThat(
            TestCodecs.toSingleQuoted(
                codec.encode(new Book(new LinkedHashSet<>(contacts.reversed())))))
        .isEqualTo("{'contacts':[{'phone':'1'},{'email':'a'}]}");
  }

  static final class Subscription {
    @JsonInclude(JsonInclude.Include.NON_EMPTY)
    @JsonMerge
    public List<String> plans = new ArrayList<>(List.of("free"));
  }

  @Test
  void refusesAnOmittedValueThatTheClassCannotDecode() {
    Subscription subscription = new Subscription();
    subscription.plans.clear();
    assertThatThrownBy(() -> putValue("{'plans':['paid']}", subscription))
        .hasMessageContaining("/plans");
  }

  @JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "type", defaultImpl = Void.class)
  @JsonSubTypes(@JsonSubTypes.Type(value = Allow.class, name = "allow"))
  interface Rule {}

  record Allow(String user) implements Rule {}

  record Rules(@JsonSetter(contentNulls = Nulls.SKIP) List<Rule> rules) {}

  @Test
  void skippedElementKeepsItsPosition() throws IOException {
    // Each letter is a rule that allows that user, and "-" is one that the class skips.
    for (String example :
        List.of(
            "-a ab -ab",
            "a-b acb a-cb",
            "a-b cb c-b",
            "a-b ac a-c",
            "a-b b -b",
            "a- ab a-b",
            "ab-c bac ba-c",
            "a-b-c ac a--c")) {
      String[] parts = example.split(" ", -1);
      assertThat(putValue(toRulesJson(parts[0]), createRules(parts[1])))
          .as(example)
          .isEqualTo(toRulesJson(parts[2]));
    }
    assertRefused(toRulesJson("a-b"), createRules("ba"), "reorders array '/rules'");
  }

  @Test
  void replacementDoesNotInheritAReadOnlyMember() throws IOException {
    record Request(
        String user, @JsonProperty(access = JsonProperty.Access.READ_ONLY) boolean approved) {}
    record Queue(Request first, List<Request> others) {}
    String approved = "{'user':'ann','approved':true}";
    Request bob = new Request("bob", false);

    assertRefused("{'first':" + approved + "}", new Queue(bob, null), "'/first'");
    assertRefused("{'others':[" + approved + "]}", new Queue(null, List.of(bob)), "'/others/0'");
    assertThat(putValue("{'first':{'user':'ann','approved':false}}", new Queue(bob, null)))
        .isEqualTo("{'first':{'user':'bob','approved':false}}");
  }

  @Test
  void defaultMapperKeepsTheFractionOfANumberInATree() throws IOException {
    JsonCodec<JsonNode> codec =
        new JsonCodec<>(JsonNode.class, new Jackson2Binding<>(JsonNode.class));
    byte[] stored = TestCodecs.toJson("{'year':2024.0,'expires_at':1900000001.0}");
    ObjectNode row = (ObjectNode) codec.decode(stored);
    row.put("year", 2024).set("expiresAt", row.remove("expires_at"));
    assertThat(TestCodecs.toSingleQuoted(codec.encodeUpdate(stored, row)))
        .isEqualTo("{'year':2024,'expiresAt':1900000001.0}");
  }

  private static Rules createRules(String users) {
    return new Rules(Stream.of(users.split("")).<Rule>map(Allow::new).toList());
  }

  private static String toRulesJson(String users) {
    List<String> rules =
        Stream.of(users.split(""))
            .map(
                user ->
                    user.equals("-") ? "{'type':'deny'}" : "{'type':'allow','user':'" + user + "'}")
            .toList();
    return "{'rules':[" + String.join(",", rules) + "]}";
  }

  private static Device createDevice(Grant... grants) {
    return new Device(null, null, List.of(grants));
  }

  private void assertRefused(String stored, Object value, String expectedMessage) {
    assertThatThrownBy(() -> putValue(stored, value))
        .isInstanceOf(IOException.class)
        .hasMessageContainingAll(expectedMessage, "Transaction.replace");
  }

  @SuppressWarnings("unchecked") // The codec is used only for value.
  private String putValue(String stored, Object value) throws IOException {
    JsonCodec<Object> codec = TestCodecs.createCodec(version, (Class<Object>) value.getClass());
    return TestCodecs.toSingleQuoted(codec.encodeUpdate(TestCodecs.toJson(stored), value));
  }
}
