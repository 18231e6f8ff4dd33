package io.revmirror.client.internal.codec;

import static io.revmirror.client.internal.codec.TestCodecs.toJson;
import static io.revmirror.client.internal.codec.TestCodecs.toSingleQuoted;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonAlias;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonInclude.Include;
import com.fasterxml.jackson.annotation.JsonPropertyOrder;
import com.fasterxml.jackson.annotation.JsonRootName;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.Nulls;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.SerializationFeature;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.revmirror.client.internal.codec.TypedOperands.Role;
import io.revmirror.client.internal.codec.jackson2.Jackson2Binding;
import io.revmirror.client.internal.codec.jackson3.Jackson3Binding;
import io.revmirror.engine.ExpectedFailure;
import io.revmirror.engine.extract.JsonUpdates;
import io.revmirror.engine.model.FieldType;
import io.revmirror.engine.model.IndexCatalog;
import io.revmirror.engine.model.IndexDefinition;
import io.revmirror.engine.model.IndexField;
import io.revmirror.engine.model.IndexSpec;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.EnumSource;
import tools.jackson.databind.json.JsonMapper;

/** The members that {@code @JsonInclude} omits. In the JSON, {@code =} is a marked colon. */
@ParameterizedClass
@EnumSource(JacksonVersion.class)
@SuppressWarnings({"UnusedMethod", "UnusedVariable", "EffectivelyPrivate"}) // Jackson uses them.
class ImpliedMembersTest {
  private static final byte[] KEY = {'k'};
  private static final Member BOB = new Member("bob", false, null);

  @JsonInclude(Include.NON_DEFAULT)
  record Member(String user, @JsonAlias("isAdmin") boolean admin, String note) {}

  record Group(List<Member> members) {}

  @JsonInclude(Include.NON_DEFAULT)
  @JsonPropertyOrder({"user", "active"})
  static final class Account {
    public String user;
    public boolean active = true;
  }

  record Accounts(List<Account> members) {}

  private final JacksonVersion version;

  ImpliedMembersTest(JacksonVersion version) {
    this.version = version;
  }

  @Test
  void storesEveryOmittedValueThatAnIndexCouldRead() throws IOException {
    record Site(Member owner, Map<String, Set<Member>> teams, String title) {}
    assertThat(encodeValue(BOB)).isEqualTo("{'user':'bob','admin'=false}");
    assertThat(encodeValue(new Site(BOB, Map.of("a", Set.of(BOB)), null)))
        .isEqualTo(
            "{'owner':{'user':'bob','admin'=false},'teams':{'a':[{'user':'bob','admin'=false}]},'title':null}");
    Account account = new Account();
    account.user = "bob";
    assertThat(encodeValue(new Accounts(List.of(account))))
        .isEqualTo("{'members':[{'user':'bob','active'=true}]}");
  }

  @Test
  void omittedValueThatDecodesToAnotherIsNotImplied() throws IOException {
    Switch disabled = new Switch();
    disabled.enabled = false;
    record Panel(List<Switch> switches) {}
    assertThat(encodeValue(new Panel(List.of(disabled))))
        .isEqualTo("{'switches':[{'enabled':false}]}");
  }

  static final class Switch {
    @JsonInclude(Include.NON_DEFAULT)
    public boolean enabled = true;
  }

  static final class ZeroFilter {
    @Override
    public boolean equals(Object other) {
      return Long.valueOf(0).equals(other);
    }

    @Override
    public int hashCode() {
      return 0;
    }
  }

  @Test
  void customAndEmptyInclusionsKeepOmittingWhatNoIndexReads() throws IOException {
    @JsonInclude(Include.NON_EMPTY)
    record Door(
        String name,
        List<String> tags,
        String note,
        @JsonInclude(value = Include.CUSTOM, valueFilter = ZeroFilter.class) long floor) {
      Door {
        name = name == null ? "" : name;
        tags = tags == null ? List.of() : tags;
      }
    }
    assertThat(encodeValue(new Door("", List.of(), null, 0))).isEqualTo("{'name'='','floor'=0}");
  }

  @Test
  void overridesTheInclusionOfTheMapper() throws IOException {
    record Slot(String user, int number) {}
    JsonInclude.Value inclusion = JsonInclude.Value.construct(Include.NON_DEFAULT, Include.ALWAYS);
    JsonBinding<Slot> binding =
        version == JacksonVersion.JACKSON_2
            ? new Jackson2Binding<>(
                Slot.class, new ObjectMapper().setDefaultPropertyInclusion(inclusion))
            : new Jackson3Binding<>(
                Slot.class,
                JsonMapper.builder().changeDefaultPropertyInclusion(_ -> inclusion).build());
    assertThat(formatRow(new JsonCodec<>(Slot.class, binding).encode(new Slot(null, 0))))
        .isEqualTo("{'number'=0}");
  }

  @Test
  void mergeStoresChangedAndAbsentMembersAndKeepsOtherData() throws IOException {
    Group group = new Group(List.of(BOB));
    for (String element :
        List.of(
            "{'user':'bob'}",
            "{'user':'ann'}",
            "{'user':'bob','admin':true}",
            "{'user':'bob','admin':false}",
            "{'user':'ann','admin'=false}")) {
      assertThat(mergeValue("{'x':{'y'=0},'members':[" + element + "]}", group))
          .as(element)
          .isEqualTo("{'x':{'y'=0},'members':[{'user':'bob','admin'=false}]}");
    }
    assertThat(
            mergeValue(
                "{'x':1,'members':[{'user':'bob','admin'=false}]}",
                new Group(List.of(new Member("bob", true, null)))))
        .isEqualTo("{'x':1,'members':[{'user':'bob','admin':true}]}");
    assertThat(mergeValue("{'user':'ann','isAdmin':false}", BOB))
        .isEqualTo("{'user':'bob','isAdmin'=false}");
  }

  @Test
  void mergeStoresAChangedMemberBesideASkippedElement() throws IOException {
    record Team(@JsonSetter(contentNulls = Nulls.SKIP) List<Member> members) {}
    assertThat(mergeValue("{'members':[null,{'user':'bob','admin':true}]}", new Team(List.of(BOB))))
        .isEqualTo("{'members':[null,{'user':'bob','admin':false}]}");
  }

  @Test
  void mergeIsRefusedIfAnIndexMissesAnUnchangedMember() {
    IndexSpec spec = IndexSpec.of("index", "k", IndexField.ofJson("/admin", FieldType.BOOLEAN));
    CatalogSource indexes = () -> IndexCatalog.EMPTY.withIndex(IndexDefinition.ofReady(1, spec));
    assertThatThrownBy(() -> createCodec(BOB).mergeRow(KEY, toJson("{'admin':null}"), BOB, indexes))
        .hasMessageContaining("member /admin ");
  }

  @Test
  void typedOperandMatchesEveryStoredForm() {
    List<String> members =
        List.of(
            "{'user':'bob'}",
            "{'user':'bob','admin':false}",
            "{'user':'bob','admin':false,'note':null}");
    assertEqualForms(Group.class, members, "{'user':'bob','admin':true}");
    assertEqualForms(
        Accounts.class,
        List.of("{'user':'bob'}", "{'user':'bob','active':true}"),
        "{'user':'bob','active':false}");
  }

  @JsonTypeInfo(use = JsonTypeInfo.Id.NAME, include = JsonTypeInfo.As.WRAPPER_OBJECT)
  @JsonSubTypes(@JsonSubTypes.Type(value = Allow.class, name = "allow"))
  interface Rule {}

  record Allow(Member member) implements Rule {}

  @Test
  void typedOperandFollowsSubtypes() {
    record Rules(List<Rule> members) {}
    assertEqualForms(
        Rules.class,
        List.of("{'allow':{'member':{}}}", "{'allow':{'member':{'admin':false}}}"),
        "{'allow':{'member':{'admin':true}}}");
  }

  @Test
  void typedOperandTellsNullFromFalse() {
    record Decision(String user, Boolean isAllowed) {}
    record Decisions(List<Decision> members) {}
    assertEqualForms(
        Decisions.class,
        List.of("{'user':'bob'}", "{'user':'bob','isAllowed':null}"),
        "{'user':'bob','isAllowed':false}");
  }

  @Test
  void addedElementHasItsImpliedMembersButNoNulls() {
    assertThat(
            formatRow(
                completeOperand(Group.class, "/members", "{'user':'bob'}", Role.ADDED_ELEMENT)))
        .isEqualTo("{'user':'bob','admin'=false}");
  }

  record DoorGrant(String user, @JsonInclude(Include.NON_DEFAULT) Integer door) {}

  record DoorGrants(List<DoorGrant> members) {}

  @Test
  void omittedValueThatDecodesToNullIsNotImplied() throws IOException {
    record Limits(@JsonInclude(content = Include.NON_DEFAULT) Map<String, Integer> limits) {}
    assertThat(encodeValue(new Limits(Map.of("a", 0)))).isEqualTo("{'limits':{'a':0}}");
    String row = encodeValue(new DoorGrants(List.of(new DoorGrant("bob", 0))));
    assertThat(row).isEqualTo("{'members':[{'user':'bob','door':0}]}");

    assertThat(removeElement(DoorGrants.class, row, "{'user':'bob','door':null}")).isEqualTo(row);
    assertThat(removeElement(DoorGrants.class, row, "{'user':'bob','door':0}"))
        .doesNotContain("bob");
    assertThatThrownBy(() -> removeElement(DoorGrants.class, row, "{'user':'bob'}"))
        .hasMessageContaining("element 0 differs only");
  }

  @Test
  void requiredMemberDoesNotDecideTheMarkersOfOthers() throws IOException {
    record Panel(@JsonInclude(Include.NON_EMPTY) String name, List<Switch> switches) {
      Panel {
        Objects.requireNonNull(name);
      }
    }
    Switch disabled = new Switch();
    disabled.enabled = false;
    assertThat(encodeValue(new Panel("", List.of(disabled))))
        .isEqualTo("{'name'='','switches':[{'enabled':false}]}");
  }

  @JsonInclude(Include.NON_DEFAULT)
  static final class Grant {
    public String user;
    public Instant until = Instant.MAX;
    public Duration delay = Duration.ZERO;
    public Optional<String> note = Optional.empty();
    public boolean admin;
  }

  @Test
  void omittedValueThatTheMapperCannotEncodeStaysOmitted() throws IOException {
    JsonCodec<Grant> codec = new JsonCodec<>(Grant.class, new Jackson2Binding<>(Grant.class));
    Grant grant = new Grant();
    grant.user = "bob";
    assertThat(formatRow(codec.encode(grant))).isEqualTo("{'user':'bob','admin'=false}");
    assertThat(formatRow(codec.encodeUpdate(toJson("{'x':1}"), grant)))
        .isEqualTo("{'x':1,'user':'bob','admin'=false}");
    assertThat(encodeValue(grant)).contains("'admin'=false");
  }

  @JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "type")
  @JsonSubTypes(@JsonSubTypes.Type(value = Truck.class, name = "truck"))
  interface Vehicle {}

  @JsonInclude(Include.NON_DEFAULT)
  record Truck(String name, int trailerCount) implements Vehicle {
    public String getType() {
      return "truck";
    }
  }

  @Test
  void typeIdMayAlsoHaveAGetter() throws IOException {
    JsonCodec<Vehicle> codec = TestCodecs.createCodec(JacksonVersion.JACKSON_2, Vehicle.class);
    byte[] row = codec.encode(new Truck("a", 0));
    assertThat(formatRow(codec.encodeUpdate(row, new Truck("b", 0))))
        .isEqualTo("{'type':'truck','name':'b','trailerCount'=0}");
  }

  interface Principal {}

  record User(String user, boolean admin) implements Principal, Comparable<User> {
    @Override
    public int compareTo(User other) {
      return user.compareTo(other.user);
    }
  }

  record Principals(
      @JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "type")
          @JsonSubTypes(@JsonSubTypes.Type(value = User.class, name = "user"))
          List<Principal> members,
      @JsonTypeInfo(use = JsonTypeInfo.Id.NAME, include = JsonTypeInfo.As.WRAPPER_OBJECT)
          @JsonSubTypes(@JsonSubTypes.Type(value = User.class, name = "user"))
          List<Principal> wrapped,
      List<User> users,
      List<SortedTeam> teams) {}

  record SortedTeam(SortedSet<User> users) {}

  @Test
  void addedElementHasEveryMemberThatItsClassDecodes() {
    Map.of(
            List.of("/members", "{'type':'user','user':'bob'}"),
            "{'type':'user','user':'bob','admin'=false}",
            List.of("/wrapped", "{'user':{'user':'bob'}}"),
            "{'user':{'user':'bob','admin'=false}}",
            List.of("/users", "{'user':'bob'}"),
            "{'user':'bob','admin'=false}",
            List.of("/teams", "{'users':[{'user':'bob'},{'user':'ann','admin':true}]}"),
            "{'users':[{'user':'bob','admin'=false},{'user':'ann','admin':true}]}")
        .forEach(
            (call, expected) ->
                assertThat(
                        formatRow(
                            completeOperand(
                                Principals.class, call.get(0), call.get(1), Role.ADDED_ELEMENT)))
                    .isEqualTo(expected));
  }

  @Test
  void addedElementOfAnUnlistedSubtypeIsNotCompleted() {
    record Open(@JsonTypeInfo(use = JsonTypeInfo.Id.CLASS) List<Principal> members) {}
    String operand = "{'@class':'" + User.class.getName() + "','user':'bob'}";
    String added = formatRow(completeOperand(Open.class, "/members", operand, Role.ADDED_ELEMENT));
    ExpectedFailure.assertFails("to contain", () -> assertThat(added).contains("admin"));
  }

  @Test
  void operandsAndQueriesSkipTheRootName() {
    @JsonRootName("root")
    record Wrapped(List<Member> members, Role role) {}
    JsonCodec<Wrapped> codec =
        new JsonCodec<>(
            Wrapped.class,
            version == JacksonVersion.JACKSON_2
                ? new Jackson2Binding<>(
                    Wrapped.class,
                    new ObjectMapper()
                        .enable(SerializationFeature.WRAP_ROOT_VALUE)
                        .enable(DeserializationFeature.UNWRAP_ROOT_VALUE))
                : new Jackson3Binding<>(
                    Wrapped.class,
                    JsonMapper.builder()
                        .enable(tools.jackson.databind.SerializationFeature.WRAP_ROOT_VALUE)
                        .enable(tools.jackson.databind.DeserializationFeature.UNWRAP_ROOT_VALUE)
                        .disable(
                            tools.jackson.databind.DeserializationFeature
                                .FAIL_ON_NULL_FOR_PRIMITIVES)
                        .build()));
    assertThat(
            formatRow(
                codec
                    .getOperands()
                    .completeOperand(
                        "/root/members", toJson("{'user':'bob'}"), Role.ADDED_ELEMENT)))
        .isEqualTo("{'user':'bob','admin'=false}");
    assertThat(codec.getQueryValues().convertValue("/root/role", Role.ADDED_ELEMENT))
        .isEqualTo("ADDED_ELEMENT");
  }

  @Test
  void mergeOfAnOlderClassKeepsTheMarkerOfAnUnknownMember() throws IOException {
    record Entry(long id, int level) {}
    record Entries(List<Entry> members) {}
    assertThat(
            mergeValue(
                "{'members':[{'id':1,'level':1,'active'=true}]}",
                new Entries(List.of(new Entry(1, 2)))))
        .isEqualTo("{'members':[{'id':1,'level':2,'active'=true}]}");
  }

  @Test
  void untypedRemovalMissesACopiedElementWithoutMarkers() throws IOException {
    JsonCodec<JsonNode> trees = TestCodecs.createCodec(JacksonVersion.JACKSON_2, JsonNode.class);
    byte[] copy =
        trees.encode(trees.decode(toJson("{'members':[{'user':'bob','active'  :true}]}")));
    assertThat(removeElement(Accounts.class, formatRow(copy), "{'user':'bob'}"))
        .doesNotContain("bob");

    byte[] result = JsonUpdates.removeFromSet(KEY, copy, "/members", toJson("{'user':'bob'}"));
    ExpectedFailure.assertFails(
        "not to contain", () -> assertThat(formatRow(result)).doesNotContain("bob"));
  }

  @Test
  void untypedAdditionDuplicatesAnElementWithoutMarkers() {
    byte[] row = toJson("{'members':[{'user':'bob','admin':false}]}");
    byte[] result = JsonUpdates.addToSet(KEY, row, "/members", toJson("{'user':'bob'}"));
    ExpectedFailure.assertFails(
        "only once", () -> assertThat(formatRow(result)).containsOnlyOnce("bob"));
  }

  @Test
  void editOfTheTextLeavesAMarkerOnAnotherValue() {
    String row = "{'members':[{'user':'bob','admin'  :false}]}".replace("false", "true");
    byte[] result =
        JsonUpdates.removeFromSet(KEY, toJson(row), "/members", toJson("{'user':'bob'}"));
    ExpectedFailure.assertFails("to contain", () -> assertThat(formatRow(result)).contains("bob"));
  }

  @Test
  void untypedChangeOfTheSubtypeKeepsTheMarkersOfTheFormerOne() throws IOException {
    JsonCodec<JsonNode> trees = TestCodecs.createCodec(JacksonVersion.JACKSON_2, JsonNode.class);
    byte[] row = toJson("{'members':[{'type':'allow','active'  :true}]}");
    JsonNode tree = trees.decode(row);
    ((ObjectNode) tree.at("/members/0")).put("type", "deny");

    // A missing 'active' may be false for 'deny', so the argument may be another element.
    byte[] result =
        JsonUpdates.removeFromSet(
            KEY, trees.encodeUpdate(row, tree), "/members", toJson("{'type':'deny'}"));
    ExpectedFailure.assertFails("to contain", () -> assertThat(formatRow(result)).contains("deny"));
  }

  private String removeElement(Class<?> type, String row, String element) {
    return formatRow(
        JsonUpdates.removeFromSet(
            KEY,
            toJson(row.replace("=", "  :")),
            "/members",
            completeOperand(type, "/members", element, Role.REMOVED_ELEMENT)));
  }

  /** Requires that each form matches each form, and that none matches {@code otherElement}. */
  private void assertEqualForms(Class<?> type, List<String> forms, String otherElement) {
    byte[] otherRow = toJson("{'members':[" + otherElement + "]}");
    for (String operand : forms) {
      byte[] added = completeOperand(type, "/members", operand, Role.ADDED_ELEMENT);
      byte[] removed = completeOperand(type, "/members", operand, Role.REMOVED_ELEMENT);
      byte[] expected = completeOperand(type, "/members/0", operand, Role.EXPECTED_VALUE);
      for (String stored : forms) {
        byte[] row = toJson("{'members':[" + stored + "," + otherElement + "]}");
        assertThat(JsonUpdates.addToSet(KEY, row, "/members", added)).isEqualTo(row);
        assertThat(JsonUpdates.removeFromSet(KEY, row, "/members", removed)).isEqualTo(otherRow);
        assertThat(JsonUpdates.hasMember(KEY, row, "/members/0", expected)).isTrue();
      }
      assertThat(JsonUpdates.addToSet(KEY, otherRow, "/members", added)).isNotEqualTo(otherRow);
      assertThat(JsonUpdates.removeFromSet(KEY, otherRow, "/members", removed)).isEqualTo(otherRow);
      assertThat(JsonUpdates.hasMember(KEY, otherRow, "/members/0", expected)).isFalse();
    }
  }

  private byte[] completeOperand(Class<?> type, String pointer, String operand, Role role) {
    return TestCodecs.createCodec(version, type)
        .getOperands()
        .completeOperand(pointer, toJson(operand), role);
  }

  private <T> String encodeValue(T value) throws IOException {
    return formatRow(createCodec(value).encode(value));
  }

  private <T> String mergeValue(String stored, T value) throws IOException {
    return formatRow(createCodec(value).encodeUpdate(toJson(stored.replace("=", "  :")), value));
  }

  private static String formatRow(byte[] row) {
    return toSingleQuoted(row).replace("  :", "=");
  }

  @SuppressWarnings("unchecked") // The codec is used only for value.
  private <T> JsonCodec<T> createCodec(T value) {
    return TestCodecs.createCodec(version, (Class<T>) value.getClass());
  }
}
