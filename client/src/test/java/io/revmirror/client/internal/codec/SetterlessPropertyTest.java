package io.revmirror.client.internal.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonAlias;
import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonIdentityInfo;
import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonMerge;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.JsonTypeName;
import com.fasterxml.jackson.annotation.JsonUnwrapped;
import com.fasterxml.jackson.annotation.ObjectIdGenerators;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.BeanDescription;
import com.fasterxml.jackson.databind.DeserializationConfig;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.annotation.JsonDeserialize;
import com.fasterxml.jackson.databind.deser.BeanDeserializer;
import com.fasterxml.jackson.databind.deser.BeanDeserializerModifier;
import com.fasterxml.jackson.databind.module.SimpleModule;
import io.revmirror.client.internal.codec.jackson2.Jackson2Binding;
import io.revmirror.client.internal.codec.jackson3.Jackson3Binding;
import io.revmirror.engine.ExpectedFailure;
import java.io.IOException;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.MapperFeature;
import tools.jackson.databind.json.JsonMapper;

/** Reads of collections and maps that have a getter, but no field, setter or creator parameter. */
@SuppressWarnings({"UnusedMethod", "UnusedVariable", "EffectivelyPrivate"}) // Jackson uses them.
class SetterlessPropertyTest {
  static final class Team {
    @JsonAlias("people")
    public List<String> members = new ArrayList<>();

    private final List<String> labels = new ArrayList<>();

    public List<String> getUsers() {
      return members;
    }

    public Map<String, List<String>> getByRole() {
      return Map.of("viewer", members);
    }

    public Set<String> getDistinct() {
      return Set.copyOf(members);
    }

    public List<String> getView() {
      return Collections.synchronizedList(members);
    }

    public List<String> getTags() {
      return labels;
    }
  }

  @Test
  void readsAndMergesABeanWithComputedCollections() throws IOException {
    JsonCodec<Team> codec = TestCodecs.createCodec(JacksonVersion.JACKSON_2, Team.class);
    Team team = new Team();
    team.members.addAll(List.of("ann", "bob"));
    team.labels.add("a");
    String stored = TestCodecs.toSingleQuoted(codec.encode(team));
    assertThat(readRow(Team.class, stored)).usingRecursiveComparison().isEqualTo(team);

    team.members.remove("ann");
    team.labels.add("b");
    String merged = TestCodecs.mergeRow(codec, "{'x':1," + stored.substring(1), team);
    assertThat(merged).contains("'x':1").doesNotContain("ann");
    assertThat(readRow(Team.class, merged)).usingRecursiveComparison().isEqualTo(team);
  }

  @Test
  void skipsAComputedCollectionBeforeOrAfterItsSource() throws IOException {
    for (String computed :
        List.of(
            "'users':['ann','bob']",
            "'users':['revoked']",
            "'users':null",
            "'byRole':{'viewer':['revoked']}",
            "'distinct':['ann','bob']",
            "'distinct':['bob','ann']",
            "'view':['ann','bob']")) {
      for (String source : List.of("'members':['ann','bob']", "'people':['ann','bob']")) {
        for (String members : List.of(source + "," + computed, computed + "," + source)) {
          assertThat(readRow(Team.class, "{" + members + "}").members)
              .as(members)
              .containsExactly("ann", "bob");
        }
      }
    }
  }

  static final class Uninitialized {
    public List<String> members;

    public List<String> getUsers() {
      return members;
    }

    public Map<String, List<String>> getByRole() {
      return Map.of("viewer", members);
    }
  }

  @Test
  void defersAGetterThatFailsUntilALaterMemberIsDecoded() throws IOException {
    String stored = "{'users':['a'],'byRole':{'viewer':['a']},'members':['a']}";
    assertThat(readRow(Uninitialized.class, stored).members).containsExactly("a");
    assertThatThrownBy(() -> readRow(Uninitialized.class, "{'users':['a']}"))
        .hasMessageContaining("get method returned null");
  }

  @Test
  void outdatedComputedCollectionRestoresNoRemovedElement() throws IOException {
    record Project(Team team) {
      public List<String> getUsers() {
        return team.members;
      }
    }
    assertThat(readRow(Team.class, "{'members':[],'users':['ann']}").members).isEmpty();
    assertThat(readRow(Project.class, "{'team':{'members':[]},'users':['ann']}").getUsers())
        .isEmpty();
  }

  @Test
  void skipsAnOutdatedMapOfARecord() throws IOException {
    record Grant(String name, int level) {}
    record Policy(List<Grant> grants) {
      public Map<String, Grant> getByName() {
        return grants.stream().collect(Collectors.toUnmodifiableMap(Grant::name, grant -> grant));
      }

      public Map<String, Grant> getDefaults() {
        return Map.of("a", new Grant("a", grants.size()));
      }
    }
    String outdated = "{'a':{'name':'a','level':9},'b':{'name':'b','level':9}}";
    String stored =
        "{'grants':[{'name':'a','level':1}],'byName':%s,'defaults':%s}"
            .formatted(outdated, outdated);
    assertThat(readRow(Policy.class, stored).grants()).containsExactly(new Grant("a", 1));
  }

  static class Tagged {
    final List<String> labels = new ArrayList<>();

    public List<String> getTags() {
      return labels;
    }
  }

  record Document(Tagged details) {
    public List<String> getKeywords() {
      return details.labels;
    }
  }

  record Draft(String name, List<String> items) {
    @JsonCreator
    static Draft createDraft(@JsonProperty("name") String name) {
      return new Draft(name, new ArrayList<>());
    }
  }

  static final class Roles {
    private final Map<String, List<String>> entries = new LinkedHashMap<>();

    public List<String> getOwners() {
      return entries.get("owner");
    }

    public void setOwners(List<String> owners) {
      entries.put("owner", owners);
    }

    public Map<String, List<String>> getByRole() {
      return entries;
    }
  }

  @JsonIgnoreProperties(value = "ignored", allowGetters = true)
  static final class ReadOnlyAliases extends Tagged {
    public List<String> ignored = labels;

    @JsonProperty(access = JsonProperty.Access.READ_ONLY)
    public List<String> readOnly = labels;
  }

  static final class DiscardingSetter extends Tagged {
    public List<String> getAll() {
      return labels;
    }

    public void setAll(List<String> discarded) {}
  }

  @Test
  void keepsElementsThatOnlyTheGetterDecodes() throws IOException {
    assertDecodedAsByMapper(DiscardingSetter.class, "{'all':['a'],'tags':['a']}");
    assertDecodedAsByMapper(Team.class, "{'users':[],'tags':['a','a']}");
    assertDecodedAsByMapper(WriteOnlyAlias.class, "{'tags':['a']}");
    assertDecodedAsByMapper(Document.class, "{'details':{},'keywords':['a']}");
    assertDecodedAsByMapper(Draft.class, "{'name':'a','items':['b']}");
    assertDecodedAsByMapper(
        ReadOnlyAliases.class, "{'ignored':['a'],'readOnly':['a'],'tags':['a']}");
    String stored = "{'owners':['ann'],'byRole':{'owner':['ann'],'viewer':['bob']}}";
    assertThat(readRow(Roles.class, stored).entries)
        .isEqualTo(Map.of("owner", List.of("ann"), "viewer", List.of("bob")));
  }

  @Test
  void refusesAnInvalidElementThatOnlyTheGetterDecodes() {
    assertThatThrownBy(() -> readRow(Tagged.class, "{'tags':['a',{}]}"))
        .hasMessageContaining("[\"tags\"]");
    assertThatThrownBy(() -> readRow(Document.class, "{'details':{},'keywords':['a',{}]}"))
        .hasMessageContaining("[\"keywords\"]");
  }

  @JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "type")
  @JsonTypeName("typed")
  static final class Polymorphic extends Tagged {
    public String name;
  }

  @JsonFormat(shape = JsonFormat.Shape.ARRAY)
  static final class ArrayShaped extends Tagged {}

  static final class Created extends Tagged {
    public final String name;

    @JsonCreator
    Created(@JsonProperty("name") String name) {
      this.name = name;
    }
  }

  @JsonDeserialize(builder = Builder.class)
  record Built(List<String> tags) {}

  static final class Builder extends Tagged {
    public Built build() {
      return new Built(List.copyOf(labels));
    }
  }

  @JsonIdentityInfo(generator = ObjectIdGenerators.IntSequenceGenerator.class, property = "id")
  static final class Node {
    public Node parent;
    public Node first;
    private final List<Node> nodes = new ArrayList<>();

    public List<Node> getChildren() {
      return nodes;
    }
  }

  static final class Container extends Tagged {
    public List<Polymorphic> polymorphic;
    public ArrayShaped array;
    public Inner inner;

    @JsonUnwrapped(prefix = "u_")
    public Tagged unwrapped;

    private final Tagged target = new Tagged();

    @JsonMerge
    public Tagged getMerged() {
      return target;
    }

    @SuppressWarnings("ClassCanBeStatic") // Jackson creates an inner class differently.
    public final class Inner extends Tagged {}
  }

  @Test
  void decodesAGetterInEveryShapeOfClass() throws IOException {
    assertDecodedAsByMapper(Created.class, "{'tags':['a'],'name':'b'}");
    assertDecodedAsByMapper(Built.class, "{'tags':['a']}");
    assertDecodedAsByMapper(
        Node.class,
        "{'id':1,'first':{'id':2,'parent':1},'children':[2,4,{'id':3,'first':{'id':4}}]}");
    assertDecodedAsByMapper(
        Container.class,
        """
        {'polymorphic':[{'type':'typed'},{'type':'typed','tags':['a']},
          {'tags':['b'],'type':'typed'},{'tags':['c'],'type':'typed','name':'d'}],
         'array':[['e']],'inner':{'tags':['f']},'u_tags':['g'],'merged':{'tags':['h']},'tags':['i']}
        """);
    assertDecodedAsByMapper(Container.class, "{'merged':null}");
  }

  static final class PointerDeserializer extends JsonDeserializer<String> {
    @Override
    public String deserialize(JsonParser parser, DeserializationContext context)
        throws IOException {
      return parser.getParsingContext().pathAsPointer()
          + " "
          + parser.getNumberType()
          + " "
          + parser.getNumberValue();
    }
  }

  static final class Scalars extends Tagged {
    public List<Object> objects;
    public List<Number> numbers;
    public List<BigDecimal> decimals;
    public List<Double> doubles;
    public List<Float> floats;
    public List<String> strings;
    public JsonNode tree;

    @JsonDeserialize(using = PointerDeserializer.class)
    public String pointer;
  }

  @Test
  void preservesTheNumbersAndPathsOfOtherMembers() throws IOException {
    record Parent(List<Scalars> items) {}
    for (String name :
        List.of("objects", "numbers", "decimals", "doubles", "floats", "strings", "tree")) {
      assertDecodedAsByMapper(
          Scalars.class,
          "{'%s':[1,1.50,-0.0,1e3,0.12345678901234567890123,123456789012345678901234]}"
              .formatted(name));
    }
    assertDecodedAsByMapper(Parent.class, "{'items':[{'pointer':1},{'pointer':1.50}]}");
  }

  @Test
  void passesJacksonsDeserializerToTheApplicationsModifier() throws IOException {
    SimpleModule module = new SimpleModule();
    module.setDeserializerModifier(
        new BeanDeserializerModifier() {
          private static final long serialVersionUID = 1L;

          @Override
          public JsonDeserializer<?> modifyDeserializer(
              DeserializationConfig config, BeanDescription bean, JsonDeserializer<?> original) {
            if (bean.getBeanClass() != Team.class) {
              return original;
            }
            assertThat(original).isExactlyInstanceOf(BeanDeserializer.class);
            return new BeanDeserializer((BeanDeserializer) original) {
              private static final long serialVersionUID = 1L;
            };
          }
        });
    JsonBinding<Team> binding =
        new Jackson2Binding<>(Team.class, new ObjectMapper().registerModule(module));
    assertThat(binding.readValue(TestCodecs.toJson("{'members':['a'],'users':['b']}")).members)
        .containsExactly("a");
  }

  static final class WriteOnlyAlias extends Tagged {
    @JsonProperty(access = JsonProperty.Access.WRITE_ONLY)
    public List<String> legacy = labels;
  }

  record Owner(String user) {}

  static final class Owners {
    public int id;
    final Map<String, Owner> entries = new LinkedHashMap<>(Map.of("owner", new Owner("root")));
  }

  @Test
  void refusesAMapThatOnlyARecordsGetterReaches() {
    record Policy(Owners state) {
      public Map<String, Owner> getGrants() {
        return state.entries;
      }
    }
    assertThatThrownBy(
            () -> readRow(Policy.class, "{'state':{},'grants':{'owner':{'user':'ann'}}}"))
        .hasMessageContaining("No fallback setter");
  }

  @Test
  void refusesAnUnmodifiableListThatOnlyARecordsGetterReaches() {
    record Policy(List<Tagged> states) {
      public List<String> getDenied() {
        return Collections.unmodifiableList(states.getFirst().labels);
      }
    }
    assertThatThrownBy(() -> readRow(Policy.class, "{'states':[{}],'denied':['eve']}"))
        .hasMessageContaining("UnsupportedOperationException");
  }

  @Test
  void refusesToRestoreTheElementsOfAnAbsentMember() {
    record Project(Team team) {
      public List<String> getUsers() {
        return team.members;
      }
    }
    for (String stored : List.of("{'users':['ann']}", "{'byRole':{'viewer':['ann']}}")) {
      assertThatThrownBy(() -> readRow(Team.class, stored)).hasMessageContaining("may be outdated");
    }
    assertThatThrownBy(() -> readRow(Project.class, "{'team':{},'users':['ann']}"))
        .hasMessageContaining("may be outdated");
  }

  static final class Prefixed {
    @JsonUnwrapped(prefix = "t_")
    public Team team;
  }

  @Test
  void refusesAnOutdatedCollectionUnderAPrefix() throws IOException {
    for (String stored :
        List.of("{'t_members':['a'],'t_users':['a']}", "{'t_users':['a'],'t_members':['a']}")) {
      assertThat(readRow(Prefixed.class, stored).team.members).containsExactly("a");
    }
    assertThatThrownBy(() -> readRow(Prefixed.class, "{'t_members':['a'],'t_users':['a','b']}"))
        .hasMessageContaining("may be outdated");
  }

  enum Role {
    @JsonProperty("admin")
    ADMIN
  }

  @Test
  void skipsAnOutdatedCollectionUnderAnEnumKeyOrInAnArray() throws IOException {
    record Group(List<String> members) {
      public Map<Role, List<String>> getByRole() {
        return Map.of(Role.ADMIN, members);
      }
    }
    assertThat(readRow(Group.class, "{'members':['a'],'byRole':{'admin':['a','b']}}").members())
        .containsExactly("a");
    assertThat(
            readRow(TeamArray.class, "{'teams':[{'members':['a']}],'users':['a','b']}").getUsers())
        .containsExactly("a");
  }

  static final class TeamArray {
    public Team[] teams;

    public List<String> getUsers() {
      return teams[0].members;
    }
  }

  @Test
  void skipsAnOutdatedModifiableView() throws IOException {
    Team team = readRow(Team.class, "{'members':[],'view':['ann']}");
    ExpectedFailure.assertFails("ann", () -> assertThat(team.members).isEmpty());
  }

  @Test
  void skipsAnOutdatedCollectionUnderACustomKey() throws IOException {
    record Group(List<String> members) {
      public Map<Class<?>, List<String>> getByType() {
        return Map.of(String.class, members);
      }
    }
    Group group = readRow(Group.class, "{'members':[],'byType':{'java.lang.String':['ann']}}");
    ExpectedFailure.assertFails("ann", () -> assertThat(group.members()).isEmpty());
  }

  static final class Conditional {
    public List<String> defaults = new ArrayList<>();
    public boolean separate;
    private final List<String> overrides = new ArrayList<>();

    public List<String> getDenied() {
      return separate ? overrides : defaults;
    }
  }

  @Test
  void decodesACollectionThatALaterMemberSelects() throws IOException {
    Conditional value =
        readRow(Conditional.class, "{'defaults':[],'denied':['eve'],'separate':true}");
    ExpectedFailure.assertFails("eve", () -> assertThat(value.getDenied()).containsExactly("eve"));
  }

  static final class DefaultTagged extends Tagged {
    DefaultTagged() {
      labels.add("new");
    }
  }

  @Test
  void replacesTheInitialElementsOfAGetter() throws IOException {
    Tagged value = readRow(DefaultTagged.class, "{'tags':['new','a']}");
    ExpectedFailure.assertFails("but was: 3", () -> assertThat(value.labels).hasSize(2));
  }

  @Test
  void skipsAComputedCollectionIfJackson3UsesGettersAsSetters() throws IOException {
    String stored = "{'members':['ann'],'users':['ann']}";
    JsonCodec<Team> codec = TestCodecs.createCodec(JacksonVersion.JACKSON_3, Team.class);
    assertThat(TestCodecs.readRow(codec, stored).members).hasSize(1);

    JsonMapper mapper = JsonMapper.builder().enable(MapperFeature.USE_GETTERS_AS_SETTERS).build();
    Team team =
        TestCodecs.readRow(
            new JsonCodec<>(Team.class, new Jackson3Binding<>(Team.class, mapper)), stored);
    ExpectedFailure.assertFails("but was: 2", () -> assertThat(team.members).hasSize(1));
  }

  private static <T> void assertDecodedAsByMapper(Class<T> type, String stored) throws IOException {
    for (boolean useBigDecimal : List.of(false, true)) {
      ObjectMapper mapper =
          new ObjectMapper()
              .configure(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS, useBigDecimal);
      T actual = new Jackson2Binding<>(type, mapper).readValue(TestCodecs.toJson(stored));
      T expected = mapper.readValue(TestCodecs.toJson(stored), type);
      assertThat(mapper.writeValueAsString(actual)).isEqualTo(mapper.writeValueAsString(expected));
    }
  }

  private static <T> T readRow(Class<T> type, String stored) throws IOException {
    return TestCodecs.readRow(TestCodecs.createCodec(JacksonVersion.JACKSON_2, type), stored);
  }
}
