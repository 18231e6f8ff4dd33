package io.revmirror.client.internal.codec;

import static io.revmirror.engine.extract.MarkedJson.toJson;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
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
import com.fasterxml.jackson.databind.DatabindContext;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JavaType;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.SerializationFeature;
import com.fasterxml.jackson.databind.annotation.JsonTypeIdResolver;
import com.fasterxml.jackson.databind.jsontype.BasicPolymorphicTypeValidator;
import com.fasterxml.jackson.databind.jsontype.impl.TypeIdResolverBase;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.POJONode;
import io.revmirror.client.internal.codec.TypedOperands.Role;
import io.revmirror.client.internal.codec.jackson2.Jackson2Binding;
import io.revmirror.client.internal.codec.jackson3.Jackson3Binding;
import io.revmirror.engine.ExpectedFailure;
import io.revmirror.engine.extract.JsonUpdates;
import io.revmirror.engine.extract.MarkedJson;
import io.revmirror.engine.model.FieldType;
import io.revmirror.engine.model.IndexCatalog;
import io.revmirror.engine.model.IndexDefinition;
import io.revmirror.engine.model.IndexField;
import io.revmirror.engine.model.IndexSpec;
import java.io.IOException;
import java.io.UncheckedIOException;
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
import tools.jackson.databind.DefaultTyping;
import tools.jackson.databind.json.JsonMapper;

/** The members that {@code @JsonInclude} omits. The JSON is {@link MarkedJson}. */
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
  void valueDeclaredAsObjectHasItsOmittedMembers() throws IOException {
    record Envelope(Object payload) {}
    record Attributes(Map<String, Object> values) {}
    String row = "{'payload':{'user':'bob','admin'=false}}";
    assertThat(encodeValue(new Envelope(BOB))).isEqualTo(row);
    assertThat(encodeValue(new Attributes(Map.of("a", List.of(BOB)))))
        .isEqualTo("{'values':{'a':[{'user':'bob','admin'=false}]}}");
    for (String stored : List.of(row, "{'payload':null}", "{'x':1,'payload':{'user':'bob'}}")) {
      assertThat(mergeValue(stored, new Envelope(BOB)))
          .as(stored)
          .containsPattern("'user':'bob','admin'[=:]false");
    }
  }

  /** The tree is compared as its configured JSON, which lacks the member. */
  @Test
  void pojoNodeLacksItsOmittedMembers() throws IOException {
    record Envelope(JsonNode payload) {}
    String row =
        formatRow(
            TestCodecs.createCodec(JacksonVersion.JACKSON_2, Envelope.class)
                .encode(new Envelope(new POJONode(BOB))));
    ExpectedFailure.assertFails("to contain", () -> assertThat(row).contains("admin"));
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
        .isEqualTo("{'type'~'truck','name':'b','trailerCount'=0}");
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
            "{'type'~'user','user':'bob','admin'=false}",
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
  void addedElementOfASubtypeByClassNameIsCompleted() {
    record Open(
        @JsonTypeInfo(use = JsonTypeInfo.Id.CLASS) List<Principal> members,
        @JsonTypeInfo(use = JsonTypeInfo.Id.MINIMAL_CLASS) List<Principal> minimal) {}
    for (Map.Entry<String, String> id :
        Map.of(
                "/members",
                "'@class':'" + User.class.getName(),
                "/minimal",
                "'@c':'.ImpliedMembersTest$User")
            .entrySet()) {
      String operand = "{" + id.getValue() + "','user':'bob'}";
      assertThat(formatRow(completeOperand(Open.class, id.getKey(), operand, Role.ADDED_ELEMENT)))
          .endsWith("'user':'bob','admin'=false}");
    }
  }

  @Test
  void addedElementUnderDefaultTypingIsCompleted() {
    record Open(List<Principal> members, List<Object> objects) {}
    String name = User.class.getName();
    Map.of(
            JsonTypeInfo.As.PROPERTY, "{'@class':'" + name + "','user':'bob'%s}",
            JsonTypeInfo.As.WRAPPER_ARRAY, "['" + name + "',{'user':'bob'%s}]")
        .forEach(
            (inclusion, element) -> {
              TypedOperands operands =
                  new JsonCodec<>(Open.class, createTypingBinding(Open.class, inclusion))
                      .getOperands();
              byte[] operand = toJson(element.replace("%s", ""));
              for (String pointer : List.of("/members/1", "/objects/1")) {
                assertThat(
                        formatRow(operands.completeOperand(pointer, operand, Role.ADDED_ELEMENT)))
                    .isEqualTo(element.replace("%s", ",'admin'=false"));
              }
            });
  }

  @Test
  void classThatTheMapperDoesNotPermitIsNotDecoded() {
    record Open(@JsonTypeInfo(use = JsonTypeInfo.Id.CLASS) List<Object> members) {}
    TypedOperands operands =
        new JsonCodec<>(Open.class, createTypingBinding(Open.class, JsonTypeInfo.As.PROPERTY))
            .getOperands();
    byte[] operand = toJson("{'@class':'" + Member.class.getName() + "','user':'bob'}");
    assertThat(operands.completeOperand("/members/1", operand, Role.ADDED_ELEMENT))
        .isEqualTo(operand);
  }

  /** The mapper permits only subtypes of {@link Principal}. */
  private <T> JsonBinding<T> createTypingBinding(Class<T> type, JsonTypeInfo.As inclusion) {
    if (version == JacksonVersion.JACKSON_2) {
      var validator =
          BasicPolymorphicTypeValidator.builder().allowIfSubType(Principal.class).build();
      return new Jackson2Binding<>(
          type,
          new ObjectMapper()
              .setPolymorphicTypeValidator(validator)
              .activateDefaultTyping(
                  validator, ObjectMapper.DefaultTyping.OBJECT_AND_NON_CONCRETE, inclusion));
    }
    var validator =
        tools.jackson.databind.jsontype.BasicPolymorphicTypeValidator.builder()
            .allowIfSubType(Principal.class)
            .build();
    return new Jackson3Binding<>(
        type,
        JsonMapper.builder()
            .polymorphicTypeValidator(validator)
            .activateDefaultTyping(validator, DefaultTyping.OBJECT_AND_NON_CONCRETE, inclusion)
            .disable(tools.jackson.databind.DeserializationFeature.FAIL_ON_NULL_FOR_PRIMITIVES)
            .build());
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
  void removalOfACopiedElementWithoutMarkersNeedsItsClass() throws IOException {
    JsonCodec<JsonNode> trees = TestCodecs.createCodec(JacksonVersion.JACKSON_2, JsonNode.class);
    byte[] copy = trees.encode(trees.decode(toJson("{'members':[{'user':'bob','active'=true}]}")));
    assertThat(removeElement(Accounts.class, formatRow(copy), "{'user':'bob'}"))
        .doesNotContain("bob");

    assertThatThrownBy(
            () -> JsonUpdates.removeFromSet(KEY, copy, "/members", toJson("{'user':'bob'}")))
        .hasMessageContaining("element 0 differs only");
    assertThatThrownBy(() -> removeElement(Group.class, formatRow(copy), "{'user':'bob'}"))
        .hasMessageContaining("element 0 differs only");
  }

  @Test
  void typedRemovalOfAnAbsentElementSucceedsBesideOneWithFurtherMembers() {
    String row = "{'members':[{'user':'bob','door':1}]}";
    assertThat(removeElement(DoorGrants.class, row, "{'user':'bob'}")).isEqualTo(row);
    row = "{'members':[{'user':'bob'}]}";
    assertThat(removeElement(DoorGrants.class, row, "{'user':'bob','door':0}")).isEqualTo(row);
  }

  @Test
  void mapOfScalarsIsNeverAmbiguous() {
    record Quotas(List<Map<String, Integer>> members) {}
    record Untyped(List<Map<String, Object>> members) {}
    assertEqualForms(Quotas.class, List.of("{'a':1}"), "{'a':1,'b':0}");
    assertEqualForms(Quotas.class, List.of("{'a':1}"), "{'a':1,'b':2}");
    assertEqualForms(Quotas.class, List.of("{'a':1,'b':0}"), "{'a':1}");
    assertThatThrownBy(() -> removeElement(Untyped.class, "{'members':[{'a':1,'b':0}]}", "{'a':1}"))
        .hasMessageContaining("element 0 differs only");
  }

  /** The leader cannot tell a map inside an object from an object of a newer class. */
  @Test
  void removalIsRefusedBesideANestedMapWithAFurtherEmptyEntry() {
    record Selector(Map<String, String> labels) {}
    record Selectors(List<Selector> members) {}
    String row = "{'members':[{'labels':{'a':'x','b':''}},{'labels':{'a':'x'}}]}";
    ExpectedFailure.assertFails(
        "element 0 differs only",
        () ->
            assertThatCode(() -> removeElement(Selectors.class, row, "{'labels':{'a':'x'}}"))
                .doesNotThrowAnyException());
  }

  static final class KindResolver extends TypeIdResolverBase {
    private static final long serialVersionUID = 1;

    @Override
    public String idFromValue(Object value) {
      return "guest";
    }

    @Override
    public String idFromValueAndType(Object value, Class<?> type) {
      return "guest";
    }

    @Override
    public JsonTypeInfo.Id getMechanism() {
      return JsonTypeInfo.Id.CUSTOM;
    }

    @Override
    public JavaType typeFromId(DatabindContext context, String id) {
      return context.constructType(Guest.class);
    }
  }

  @Test
  void addedElementOfACustomTypeIdHasTheBytesOfAPut() throws IOException {
    record Team(
        @JsonTypeInfo(use = JsonTypeInfo.Id.CUSTOM, property = "kind")
            @JsonTypeIdResolver(KindResolver.class)
            List<Principal> members) {}
    JsonCodec<Team> codec = TestCodecs.createCodec(JacksonVersion.JACKSON_2, Team.class);
    byte[] element =
        codec
            .getOperands()
            .completeOperand(
                "/members", toJson("{'kind':'guest','user':'bob'}"), Role.ADDED_ELEMENT);
    assertThat(formatRow(JsonUpdates.addToSet(KEY, null, "/members", element)))
        .isEqualTo("{'members':[{'kind'~'guest','user':'bob','active'=false}]}")
        .isEqualTo(formatRow(codec.encode(new Team(List.of(new Guest("bob", false))))));
  }

  @Test
  void typeIdIsMarkedIfItsObjectHasAnImpliedMember() throws IOException {
    record Team(
        @JsonTypeInfo(
                use = JsonTypeInfo.Id.NAME,
                include = JsonTypeInfo.As.EXTERNAL_PROPERTY,
                property = "kind")
            @JsonSubTypes(@JsonSubTypes.Type(value = Guest.class, name = "guest"))
            Principal owner,
        @JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "type")
            @JsonSubTypes(@JsonSubTypes.Type(value = Guest.class, name = "guest"))
            List<Principal> members) {}
    Guest guest = new Guest("bob", false);
    assertThat(encodeValue(new Team(guest, List.of(guest, new Guest("ann", true)))))
        .contains("'kind'~'guest'")
        .contains("[{'type'~'guest','user':'bob','active'=false},{'type':'guest','user':'ann'");
  }

  @JsonInclude(Include.NON_DEFAULT)
  record Guest(String user, boolean active) implements Principal {}

  @Test
  void untypedChangeOfTheSubtypeRemovesTheMarkersOfTheFormerOne() {
    JsonCodec<JsonNode> trees = TestCodecs.createCodec(JacksonVersion.JACKSON_2, JsonNode.class);
    String element = "'type'~'allow','user':'bob','active'=true,'door':{'open'=false}}";
    Map.of(
            "{'members':[{" + element + "]}", "/members/0",
            "{'members':[{'id':1," + element + "]}", "/members/0",
            "{'owner':{" + element + "}", "/owner")
        .forEach(
            (row, pointer) -> {
              assertThat(editTree(trees, row, pointer, "user"))
                  .isEqualTo(row.replace("bob", "deny"));
              assertThat(editTree(trees, row, pointer, "type"))
                  .isEqualTo(row.replace("allow", "deny").replaceAll("[=~]", ":"));
            });
  }

  private static String editTree(
      JsonCodec<JsonNode> trees, String row, String pointer, String name) {
    try {
      JsonNode tree = trees.decode(toJson(row));
      ((ObjectNode) tree.at(pointer)).put(name, "deny");
      return formatRow(trees.encodeUpdate(toJson(row), tree));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Test
  void mergeDoesNotRenewAMarkerThatATextEditHasInvalidated() throws IOException {
    record Entry(long id, int level) {}
    String row = "{'id':1,'level':1,'role'='USER','owner':{'type'~'allow','on'=true}}";
    String edited =
        new String(toJson(row), UTF_8).replace("USER", "ADMIN").replace("allow", "deny");
    assertThat(mergeValue(edited, new Entry(1, 2)))
        .isEqualTo("{'id':1,'level':2,'role':'ADMIN','owner':{'type':'deny','on':true}}");
    assertThat(createCodec(new Entry(1, 2)).encodeUpdate(toJson(row), new Entry(1, 2)))
        .isEqualTo(toJson(row.replace("'level':1", "'level':2")));
  }

  private String removeElement(Class<?> type, String row, String element) {
    return formatRow(
        JsonUpdates.removeFromSet(
            KEY,
            toJson(row),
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
    return formatRow(createCodec(value).encodeUpdate(toJson(stored), value));
  }

  private static String formatRow(byte[] row) {
    return MarkedJson.formatJson(row).strip();
  }

  @SuppressWarnings("unchecked") // The codec is used only for value.
  private <T> JsonCodec<T> createCodec(T value) {
    return TestCodecs.createCodec(version, (Class<T>) value.getClass());
  }
}
