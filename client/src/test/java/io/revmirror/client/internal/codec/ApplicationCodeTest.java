package io.revmirror.client.internal.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonPropertyOrder;
import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import io.revmirror.client.internal.Failures;
import io.revmirror.engine.ExpectedFailure;
import io.revmirror.engine.model.FieldType;
import io.revmirror.engine.model.IndexCatalog;
import io.revmirror.engine.model.IndexDefinition;
import io.revmirror.engine.model.IndexField;
import io.revmirror.engine.model.IndexSpec;
import io.revmirror.protocol.ErrorCode;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.EnumSource;

/** Reads and writes of classes whose constructors, getters and setters contain logic. */
@ParameterizedClass
@EnumSource(JacksonVersion.class)
@SuppressWarnings({"UnusedMethod", "UnusedVariable", "EffectivelyPrivate"}) // Jackson uses them.
class ApplicationCodeTest {
  private static final byte[] KEY = {'k'};

  private final JacksonVersion version;

  ApplicationCodeTest(JacksonVersion version) {
    this.version = version;
  }

  @Test
  void refusesACollectionThatAConstructorEditsInPlace() throws IOException {
    record Emails(List<String> emails) {
      Emails {
        emails.replaceAll(email -> email.toLowerCase(Locale.ROOT));
      }
    }
    record Roles(Set<String> roles) {}
    record User(Roles inner) {
      User {
        inner.roles().add("viewer");
      }
    }
    record Labels(Map<String, String> labels) {
      Labels {
        labels.put("tier", "free");
      }
    }
    assertRefusedIfIndexed(Emails.class, "{'emails':['Ann']}", "{'emails':['ann']}", "/emails");
    assertRefusedIfIndexed(
        User.class, "{'inner':{'roles':[]}}", "{'inner':{'roles':['viewer']}}", "/inner/roles");
    assertRefusedIfIndexed(
        Labels.class, "{'labels':{'tier':'paid'}}", "{'labels':{'tier':'free'}}", "/labels/tier");
  }

  record Address(String email) {
    public String getDomain() {
      return email.substring(email.indexOf('@') + 1);
    }
  }

  @Test
  void refusesARowWithoutAComputedMember() throws IOException {
    record Book(List<Address> items) {}
    assertRefusedIfIndexed(
        Address.class, "{'email':'a@x'}", "{'email':'a@x','domain':'x'}", "/domain");
    assertRefusedIfIndexed(
        Book.class,
        "{'items':[{'email':'a@x'}]}",
        "{'items':[{'email':'a@x','domain':'x'}]}",
        "/items/domain");
  }

  @Test
  void refusesAnOutdatedComputedMember() {
    Throwable failure =
        catchThrowable(() -> decodeRow(Address.class, "{'email':'a@x','domain':'y'}", "/domain"));
    ExpectedFailure.assertFails("not to be null", () -> assertThat(failure).isNotNull());
  }

  @JsonInclude(JsonInclude.Include.NON_NULL)
  record Lease(long expiresAt) {
    public String getState() {
      return expiresAt <= CLOCK_SECONDS.get() ? "expired" : null;
    }
  }

  @Test
  void refusesAndRepairsARowWhoseOmittedComputedMemberHasAValueNow() throws IOException {
    Lease lease = new Lease(CLOCK_SECONDS.get() + 1000);
    String stored = encodeRow(null, lease, createIndex("/state"));
    assertThat(stored).doesNotContain("state");
    CLOCK_SECONDS.addAndGet(1000);

    assertThatThrownBy(() -> decodeRow(Lease.class, stored, "/state"))
        .hasMessageContainingAll("member /state ", "replace the row", "table of JsonNode");
    String repaired = encodeRow(null, lease, createIndex("/state"));
    assertThat(repaired).contains("'state':'expired'");
    assertThat(decodeRow(Lease.class, repaired, "/state")).isEqualTo(lease);
  }

  @JsonInclude(JsonInclude.Include.NON_EMPTY)
  record Permit(Long expiresAt) {
    public String getState() {
      if (expiresAt == null) {
        return null;
      }
      return expiresAt <= CLOCK_SECONDS.get() ? "expired" : "active";
    }

    public String[] getLabels() {
      return expiresAt == null ? new String[0] : new String[] {getState()};
    }
  }

  record Permits(List<Permit> items) {}

  @Test
  void readsAnOutdatedComputedMemberBesideAnElementWithoutAResult() throws IOException {
    Permits permits =
        new Permits(List.of(new Permit(null), new Permit(CLOCK_SECONDS.get() + 1000)));
    String stored = encodeRow(null, permits, createIndex("/items/state"));
    assertThat(stored).contains("[{},", "'state':'active'");
    CLOCK_SECONDS.addAndGet(1000);
    assertThat(decodeRow(Permits.class, stored, "/items/state")).isEqualTo(permits);
    assertThat(decodeRow(Permits.class, stored, "/items/labels")).isEqualTo(permits);
  }

  @Test
  void refusesAnAbsentComputedMemberBesideAnElementWithoutAResult() {
    for (String element : List.of("{}", "{'state':null}")) {
      String stored = "{'items':[" + element + ",{'expiresAt':1}]}";
      assertThatThrownBy(() -> decodeRow(Permits.class, stored, "/items/state"))
          .hasMessageStartingWith("member /items/state ");
    }
  }

  @JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "type")
  @JsonSubTypes({
    @JsonSubTypes.Type(value = DomainRule.class, name = "domain"),
    @JsonSubTypes.Type(value = EmailRule.class, name = "email"),
    @JsonSubTypes.Type(value = PublicRule.class, name = "public")
  })
  interface Rule {}

  record DomainRule(String domain) implements Rule {
    DomainRule {
      domain = domain == null ? "local" : domain.toLowerCase(Locale.ROOT);
    }
  }

  record EmailRule(String email, String role) implements Rule {
    EmailRule {
      email = email.toLowerCase(Locale.ROOT);
      role = role == null ? "viewer" : role;
    }

    public String getDomain() {
      return email.contains("@") ? new Address(email).getDomain() : null;
    }
  }

  record PublicRule() implements Rule {}

  record RuleList(List<Rule> rules) {}

  record RuleSet(Set<Rule> rules) {}

  @Test
  void refusesAnAbsentComputedMemberThatAnotherElementStores() throws IOException {
    for (String sibling :
        List.of(
            "{'type':'domain','domain':'y'}",
            "{'type':'public','domain':'y'}",
            "{'type':'email','email':'a','role':'viewer','domain':'y'}")) {
      for (String email : List.of("b@x", "B@X")) {
        String prefix = "{'rules':[" + sibling + ",{'type':'email','email':'" + email + "'";
        for (Class<?> type : List.of(RuleList.class, RuleSet.class)) {
          assertRefusedIfIndexed(
              type, prefix + "}]}", prefix + ",'domain':'x'}]}", "/rules/domain");
        }
      }
    }
  }

  @Test
  void refusesAnAbsentComputedMemberBesideAnOutdatedOneWithOnlyConvertedValues() {
    String stored =
        "{'rules':[{'type':'email','email':'A','domain':'y'},{'type':'email','email':'B@X'}]}";
    assertThatThrownBy(() -> decodeRow(RuleList.class, stored, "/rules/domain"))
        .hasMessageStartingWith("member /rules/domain ");
  }

  @Test
  void refusesAnAbsentComputedMemberBesideADuplicateElementOfASet() throws IOException {
    String sibling = "{'type':'email','email':'C@Z','domain':'z'},";
    String prefix = "{'rules':[" + sibling + "{'type':'email','email':'A@X'";
    assertRefusedIfIndexed(
        RuleSet.class, prefix + "}]}", prefix + ",'domain':'x'}]}", "/rules/domain");

    String stored = prefix.replace(sibling, sibling.repeat(2)) + "}]}";
    assertThatThrownBy(() -> decodeRow(RuleSet.class, stored, "/rules/domain"))
        .hasMessageStartingWith("member /rules/domain ");
  }

  record Validated(Set<Rule> rules) {
    Validated {
      if (rules.size() < 2) {
        throw new IllegalArgumentException("rules needs 2 elements");
      }
    }
  }

  @Test
  void refusesAnAbsentComputedMemberBesideAnOutdatedOneThatTheClassRequires() {
    String stored =
        "{'rules':[{'type':'email','email':'A','domain':'y'},{'type':'email','email':'B@X'}]}";
    Throwable failure = catchThrowable(() -> decodeRow(Validated.class, stored, "/rules/domain"));
    ExpectedFailure.assertFails("not to be null", () -> assertThat(failure).isNotNull());
  }

  @Test
  void readsAnOutdatedComputedMemberBesideAnElementThatTheClassAdds() throws IOException {
    record Defaulted(Set<Rule> rules) {
      Defaulted {
        rules.add(new EmailRule("root@x", null));
      }
    }
    String stored =
        "{'rules':[{'type':'email','email':'root@x','domain':'old'},"
            + "{'type':'email','email':'a','x':1}]}";
    assertThat(decodeRow(Defaulted.class, stored, "/rules/domain").rules()).hasSize(2);
  }

  @Test
  void refusesAnAbsentComputedMemberBesideElementsThatDecodeEqually() throws IOException {
    record Nested(List<RuleSet> sets) {}
    String prefix =
        "{'rules':[{'type':'email','email':'C@Z','domain':'z'},"
            + "{'type':'email','email':'c@Z','domain':'z','x':1},{'type':'email','email':'A@X'";
    String absent = prefix + "}]}";
    String outdated = prefix + ",'domain':'old'}]}";
    assertRefusedIfIndexed(RuleSet.class, absent, outdated, "/rules/domain");
    assertRefusedIfIndexed(Validated.class, absent, outdated, "/rules/domain");
    assertRefusedIfIndexed(
        Nested.class,
        "{'sets':[" + outdated + "," + absent + "]}",
        "{'sets':[" + outdated + "," + absent.replace("A@X", "A") + "]}",
        "/sets/rules/domain");
  }

  @Test
  void refusesAChangedComponentThatAnotherElementComputes() throws IOException {
    String prefix = "{'rules':[{'type':'email','email':'b@x','domain':'x'},{'type':'domain'";
    for (String suffix : List.of("}]}", ",'domain':'Y'}]}")) {
      assertRefusedIfIndexed(
          RuleList.class, prefix + suffix, prefix + ",'domain':'y'}]}", "/rules/domain");
    }
  }

  @Test
  void readsAnOutdatedComputedMemberBesideAnyValidElements() throws IOException {
    String outdated = "{'type':'email','email':'b@x','domain':'old'}";
    List<String> siblings =
        List.of(
            outdated,
            "null",
            "{'type':'domain','domain':'y'}",
            "{'type':'public'}",
            "{'type':'email','email':'a'}",
            "{'type':'email','email':'A','role':'viewer','unknown':1}",
            "{'type':'email','email':'b@x','role':'viewer','domain':'old'}",
            "{'type':'email','email':'C@Z','domain':'old'}");
    for (Class<?> type : List.of(RuleList.class, RuleSet.class)) {
      for (String first : siblings) {
        for (String last : siblings) {
          String stored = "{'rules':[" + String.join(",", first, outdated, last) + "]}";
          assertThat(decodeRow(type, stored, "/rules/domain")).isNotNull();
        }
      }
    }
  }

  @Test
  void refusesAnAbsentComputedMemberUnderAnyInclusion() {
    record Item(String name) {
      @JsonInclude(JsonInclude.Include.NON_EMPTY)
      public String getState() {
        return "expired";
      }

      public String getKind() {
        return "item";
      }
    }
    record Order(List<Item> items) {}
    String stored = "{'items':[{'name':'a'},{'name':'b','state':'new'}]}";
    assertThatThrownBy(() -> decodeRow(Order.class, stored, "/items/state"))
        .hasMessageStartingWith("member /items/state ");
    assertThatThrownBy(() -> decodeRow(Order.class, stored, "/items/kind"))
        .hasMessageStartingWith("member /items/kind ");
  }

  record Note(String text) {
    public List<String> getTags() {
      return List.of(text.split(" ", -1));
    }

    public Map<String, Integer> getSizes() {
      return Map.of("text", text.length());
    }
  }

  @Test
  void readsAndMergesARecordWithAComputedUnmodifiableCollection() throws IOException {
    record Notebook(List<Note> notes) {}
    Notebook notebook = new Notebook(List.of(new Note("a b")));
    assertThat(
            decodeRow(
                Notebook.class,
                encodeRow(null, notebook, createIndex("/notes/tags")),
                "/notes/tags"))
        .isEqualTo(notebook);

    String stored = encodeRow(null, new Note("a b"), createIndex("/tags"));
    assertRefusedIfIndexed(Note.class, "{'text':'a b','sizes':{'text':3}}", stored, "/tags");
    String merged = encodeRow("{'x':1," + stored.substring(1), new Note("c"), createIndex("/tags"));
    assertThat(merged).contains("'x':1", "'tags':['c']", "'sizes':{'text':1}");
    assertThat(decodeRow(Note.class, merged, "/tags")).isEqualTo(new Note("c"));
  }

  static final class TagView {
    private final List<String> values = new ArrayList<>();

    public List<String> getTags() {
      return Collections.unmodifiableList(values);
    }
  }

  @Test
  void refusesARowWhoseUnmodifiableCollectionMayHoldState() {
    JsonCodec<TagView> codec = TestCodecs.createCodec(JacksonVersion.JACKSON_2, TagView.class);
    assertThatThrownBy(() -> TestCodecs.readRow(codec, "{'tags':['a']}"))
        .hasCauseInstanceOf(UnsupportedOperationException.class);
  }

  @Test
  void refusesAPutWhoseUnmodifiableCollectionWouldNotDecode() {
    JsonCodec<TagView> codec = TestCodecs.createCodec(JacksonVersion.JACKSON_2, TagView.class);
    TagView view = new TagView();
    view.values.add("a");
    Throwable failure =
        catchThrowable(() -> codec.encodeRow(KEY, null, view, createIndex("/tags")));
    ExpectedFailure.assertFails("not to be null", () -> assertThat(failure).isNotNull());
  }

  @Test
  void readsAComponentThatAGetterOfAnotherNameReturns() throws IOException {
    record Post(List<String> items) {
      public List<String> getTags() {
        return items;
      }
    }
    JsonCodec<Post> codec = TestCodecs.createCodec(JacksonVersion.JACKSON_2, Post.class);
    Post post = TestCodecs.readRow(codec, "{'items':['a'],'tags':['a']}");
    assertThat(post.items()).hasSize(1);
  }

  @Test
  void readsTheListsThatAComputedMapContains() throws IOException {
    record ViewerTeam(List<String> members) {
      public Map<String, List<String>> getMembersByRole() {
        return Map.of("viewer", members);
      }
    }
    String stored = encodeRow(null, new ViewerTeam(List.of("ann")), () -> IndexCatalog.EMPTY);
    JsonCodec<ViewerTeam> codec =
        TestCodecs.createCodec(JacksonVersion.JACKSON_2, ViewerTeam.class);
    ViewerTeam team = TestCodecs.readRow(codec, stored);
    assertThat(team.members()).hasSize(1);
  }

  @Test
  void readsARecordWithAComputedMapOfRecords() throws IOException {
    record NamedGrant(String name, int level) {}
    record Policy(List<NamedGrant> grants) {
      public Map<String, NamedGrant> getGrantsByName() {
        return grants.stream().collect(Collectors.toMap(NamedGrant::name, grant -> grant));
      }
    }
    Policy policy = new Policy(List.of(new NamedGrant("a", 1)));
    String stored = encodeRow(null, policy, () -> IndexCatalog.EMPTY);
    JsonCodec<Policy> codec = TestCodecs.createCodec(JacksonVersion.JACKSON_2, Policy.class);
    assertThat(TestCodecs.readRow(codec, stored)).isEqualTo(policy);
  }

  static final class AuditEntry {
    public final String text;

    AuditEntry(String user, String action) {
      text = user + " " + action;
    }

    AuditEntry(String user, int code) {
      this(user, Integer.toString(code));
    }
  }

  @Test
  void writesAClassThatTheMapperCannotDecode() throws IOException {
    String stored = encodeRow(null, new AuditEntry("ann", "login"), createIndex("/text"));
    assertThatThrownBy(() -> decodeRow(AuditEntry.class, stored, "/text"))
        .hasMessageContaining("Cannot construct instance");
    assertThat(decodeRow(Note.class, stored, "/text")).isEqualTo(new Note("ann login"));
  }

  @Test
  void refusesAComponentThatASeparateGetterConverts() throws IOException {
    record Contact(String email) {
      public String getEmail() {
        return email.toLowerCase(Locale.ROOT);
      }
    }
    record Book(List<Contact> items) {}
    assertThat(encodeRow(null, new Contact("Ann"), createIndex("/email")))
        .isEqualTo("{'email':'ann'}");
    assertRefusedIfIndexed(Contact.class, "{'email':'Ann'}", "{'email':'ann'}", "/email");
    assertRefusedIfIndexed(
        Book.class, "{'items':[{'email':'Ann'}]}", "{'items':[{'email':'ann'}]}", "/items/email");
  }

  static final class Owned {
    private final String ownerEmail;

    @JsonCreator
    Owned(@JsonProperty("owner_email") String email) {
      ownerEmail = email.toLowerCase(Locale.ROOT);
    }
  }

  @Test
  void refusesAChangedCreatorParameterWhoseFieldHasAResemblingName() throws IOException {
    assertRefusedIfIndexed(
        Owned.class, "{'owner_email':'Ann'}", "{'owner_email':'ann'}", "/owner_email");
  }

  static final class Unlinked {
    private String address;

    public void setEmail(String email) {
      address = email.toLowerCase(Locale.ROOT);
    }
  }

  @Test
  void refusesAChangedMemberWhoseFieldHasAnUnrelatedName() {
    Throwable failure =
        catchThrowable(() -> decodeRow(Unlinked.class, "{'email':'Ann'}", "/email"));
    ExpectedFailure.assertFails("not to be null", () -> assertThat(failure).isNotNull());
  }

  @JsonIgnoreProperties(value = "email", allowSetters = true)
  static final class Hidden {
    public String name;
    private String email;

    public String getEmail() {
      return email;
    }

    public void setEmail(String value) {
      email = value.toLowerCase(Locale.ROOT);
    }
  }

  @Test
  void allowSettersMemberIsCheckedByReadsAndMerges() throws IOException {
    assertRefusedIfIndexed(Hidden.class, "{'email':'Ann'}", "{'email':'ann'}", "/email");
    for (String stored : List.of("{'name':'a','email':'old'}", "{'name':'a'}")) {
      assertThatThrownBy(() -> updateRow(Hidden.class, stored, value -> value.setEmail("new")))
          .hasMessageContaining("changes member /email");
      assertThat(updateRow(Hidden.class, stored, value -> value.name = "b"))
          .isEqualTo(stored.replace("'a'", "'b'"));
    }
  }

  @JsonPropertyOrder({"expiresAt", "expired"})
  static final class Grant {
    public long expiresAt;

    public boolean isExpired() {
      return expiresAt < 100;
    }
  }

  record Account(List<Grant> grants) {}

  @Test
  void memberComputedAtAnEarlierTimeIsReadAndEdited() throws IOException {
    String stored = "{'grants':[{'expiresAt':5,'expired':false}]}";
    assertThat(decodeRow(Account.class, stored, "/grants/expired")).isNotNull();
    assertThat(updateRow(Account.class, stored, value -> value.grants().getFirst().expiresAt = 500))
        .isEqualTo(stored.replace("5", "500"));
  }

  private static final AtomicLong CLOCK_SECONDS = new AtomicLong(1_800_000_000L);

  static final class Traced {
    public String name;

    @JsonProperty(access = JsonProperty.Access.WRITE_ONLY)
    public UUID requestId = UUID.randomUUID();

    @JsonProperty(access = JsonProperty.Access.WRITE_ONLY)
    public long startedAt = CLOCK_SECONDS.get();

    @JsonProperty(access = JsonProperty.Access.WRITE_ONLY)
    public String plan = "free";

    private UUID cacheId = UUID.randomUUID();

    public void setCacheId(UUID value) {
      cacheId = value;
    }
  }

  private static final String REQUEST_ID = "'requestId':'" + new UUID(3, 4) + "'";

  @Test
  void varyingInitialValueIsRefusedUnlessTheRowStoresTheMember() throws IOException {
    for (String stored : List.of("{'name':'a'}", "{'name':'a','x':1}")) {
      assertThatThrownBy(() -> updateRow(Traced.class, stored, value -> value.name = "b"))
          .hasMessageContaining("changes member /requestId");
      String withId = stored.replace("}", "," + REQUEST_ID + "}");
      // The value was decoded one second before the put.
      assertThatThrownBy(
              () -> updateRow(Traced.class, withId, _ -> CLOCK_SECONDS.incrementAndGet()))
          .hasMessageContaining("changes member /startedAt");
      String complete = withId.replace("}", ",'startedAt':1900000000}");
      assertThat(updateRow(Traced.class, complete, value -> value.name = "b"))
          .isEqualTo(complete.replace("'a'", "'b'"));
      assertThatThrownBy(() -> updateRow(Traced.class, complete, value -> value.plan = "paid"))
          .hasMessageContaining("/plan");
      assertThatThrownBy(() -> updateRow(Traced.class, complete, value -> value.startedAt++))
          .hasMessageContaining("/startedAt");
    }
  }

  @Test
  void refusesAChangeOfAnUnstoredMemberWithAVaryingInitialValue() {
    assertThatThrownBy(
            () ->
                updateRow(Traced.class, "{'name':'a'}", value -> value.requestId = new UUID(1, 2)))
        .hasMessageContaining("changes member /requestId");
    assertThatThrownBy(
            () -> updateRow(Traced.class, "{" + REQUEST_ID + "}", value -> value.startedAt--))
        .hasMessageContaining("changes member /startedAt");
  }

  static final class Expiring {
    public String name = "a";

    @JsonProperty(access = JsonProperty.Access.WRITE_ONLY)
    public long expiresAt = Long.MAX_VALUE;
  }

  @Test
  void refusesAChangeOfAnUnstoredMemberWithALargeInitialValue() throws IOException {
    assertThat(updateRow(Expiring.class, "{'name':'a'}", value -> value.name = "b"))
        .isEqualTo("{'name':'b'}");
    assertThatThrownBy(
            () -> updateRow(Expiring.class, "{'name':'a'}", value -> value.expiresAt = 0))
        .hasMessageContaining("changes member /expiresAt");
  }

  @JsonInclude(JsonInclude.Include.NON_DEFAULT)
  record Device(String owner, boolean active, int level) {}

  @Test
  void storesAnOmittedMemberThatAnIndexReads() throws IOException {
    Device inactive = new Device("a", false, 0);
    CatalogSource indexes = createIndex("/active");
    assertThat(encodeRow(null, inactive, indexes)).isEqualTo("{'owner':'a','active':false}");
    for (String stored :
        List.of("{'owner':'a','active':true}", "{'owner':'a','active':true,'x':1}")) {
      assertThat(encodeRow(stored, inactive, indexes)).isEqualTo(stored.replace("true", "false"));
    }
    assertThat(encodeRow(null, inactive, createIndex("/owner"))).isEqualTo("{'owner':'a'}");
  }

  @Test
  void storesOmittedMembersWhileTheIndexesAreUnavailable() throws IOException {
    CatalogSource unavailable =
        () -> {
          throw Failures.fromCode(ErrorCode.STALE, "the mirror is loading");
        };
    assertThat(encodeRow(null, new Device("a", false, 0), unavailable))
        .isEqualTo("{'owner':'a','active':false,'level':0}");
  }

  @JsonInclude(JsonInclude.Include.NON_NULL)
  static final class Plan {
    public String name = "a";
    private String tier = "free";
    private List<String> tags = List.of("new");

    public String getTier() {
      return tier;
    }

    public void setTier(String value) {
      tier = value == null ? "free" : value;
    }

    public List<String> getTags() {
      return tags;
    }

    public void setTags(List<String> value) {
      tags = List.copyOf(value);
    }
  }

  @Test
  void omitsANullThatTheClassReplacesOrRejects() throws IOException {
    Plan plan = new Plan();
    plan.name = null;
    plan.tier = null;
    plan.tags = null;
    assertThat(encodeRow(null, plan, () -> IndexCatalog.EMPTY)).isEqualTo("{'name':null}");
  }

  static final class Team {
    private List<Member> members;

    public void setMembers(List<Member> value) {
      members = value;
      value.forEach(member -> member.setTeam(this));
    }
  }

  static final class Member {
    private String email;
    private Team team;

    public void setEmail(String value) {
      email = value.toLowerCase(Locale.ROOT);
    }

    public void setTeam(Team value) {
      team = value;
    }
  }

  @Test
  void checksAClassWithASetterOnlyBackReference() throws IOException {
    assertRefusedIfIndexed(
        Team.class,
        "{'members':[{'email':'Ann'}]}",
        "{'members':[{'email':'ann'}]}",
        "/members/email");
  }

  static final class Pool {
    int openCount;

    public int getConnection() {
      return ++openCount;
    }
  }

  static final class Entity {
    public String name;
    private Pool pool;

    public void setPool(Pool value) {
      pool = value;
    }
  }

  @Test
  void mergeCallsNoGetterOfAnUnstoredCollaborator() throws IOException {
    Pool pool = new Pool();
    updateRow(Entity.class, "{'name':'a','x':1}", value -> value.setPool(pool));
    assertThat(pool.openCount).isZero();
  }

  private void assertRefusedIfIndexed(Class<?> type, String json, String exactJson, String pointer)
      throws IOException {
    assertThat(decodeRow(type, json, "/other")).isNotNull();
    assertThat(decodeRow(type, exactJson, pointer)).isNotNull();
    assertThatThrownBy(() -> decodeRow(type, json, pointer))
        .hasMessageStartingWith("member " + pointer + " ");
  }

  private <T> T decodeRow(Class<T> type, String json, String pointer) throws IOException {
    return TestCodecs.createCodec(version, type)
        .decodeRow(KEY, TestCodecs.toJson(json), createIndex(pointer));
  }

  private <T> String updateRow(Class<T> type, String stored, Consumer<T> edit) throws IOException {
    return TestCodecs.updateRow(TestCodecs.createCodec(version, type), stored, edit);
  }

  @SuppressWarnings("unchecked") // The codec is used only for value.
  private String encodeRow(String stored, Object value, CatalogSource indexes) throws IOException {
    JsonCodec<Object> codec = TestCodecs.createCodec(version, (Class<Object>) value.getClass());
    return TestCodecs.toSingleQuoted(
        codec.encodeRow(KEY, stored == null ? null : TestCodecs.toJson(stored), value, indexes));
  }

  private static CatalogSource createIndex(String pointer) {
    IndexSpec spec =
        IndexSpec.of(
            "index",
            "k",
            IndexField.ofJson(
                pointer,
                pointer.matches(".*/(active|expired)") ? FieldType.BOOLEAN : FieldType.STRING));
    return () -> IndexCatalog.EMPTY.withIndex(IndexDefinition.ofReady(1, spec));
  }
}
