package io.revmirror.client.internal.codec;

import static io.revmirror.client.internal.codec.TestCodecs.toJson;
import static io.revmirror.client.internal.codec.TestCodecs.toSingleQuoted;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonAlias;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonInclude.Include;
import com.fasterxml.jackson.annotation.JsonPropertyOrder;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.Nulls;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.revmirror.client.internal.codec.TypedOperands.Role;
import io.revmirror.client.internal.codec.jackson2.Jackson2Binding;
import io.revmirror.client.internal.codec.jackson3.Jackson3Binding;
import io.revmirror.engine.extract.JsonUpdates;
import io.revmirror.engine.model.FieldType;
import io.revmirror.engine.model.IndexCatalog;
import io.revmirror.engine.model.IndexDefinition;
import io.revmirror.engine.model.IndexField;
import io.revmirror.engine.model.IndexSpec;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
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
    assertThat(encodeValue(BOB)).isEqualTo("{'user':'bob','admin':false}");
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
    assertThat(encodeValue(new Door("", List.of(), null, 0))).isEqualTo("{'name':'','floor':0}");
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
        .isEqualTo("{'number':0}");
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
        .isEqualTo("{'user':'bob','isAdmin':false}");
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
