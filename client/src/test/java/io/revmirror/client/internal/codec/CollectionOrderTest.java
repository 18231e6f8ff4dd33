package io.revmirror.client.internal.codec;

import static io.revmirror.client.internal.codec.TestCodecs.createCodec;
import static io.revmirror.client.internal.codec.TestCodecs.mergeRow;
import static io.revmirror.client.internal.codec.TestCodecs.updateRow;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.sql.Timestamp;
import java.time.DayOfWeek;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Date;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Properties;
import java.util.Queue;
import java.util.Random;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.EnumSource;

/** The order of a map decides the first matching rule, and a comparator what a set contains. */
@ParameterizedClass
@EnumSource(JacksonVersion.class)
@SuppressWarnings("NonApiType") // The declared classes select what the mapper decodes.
class CollectionOrderTest {
  record Rules(LinkedHashMap<String, String> rules) {}

  record Policies(List<Rules> list) {}

  record NamedRules(String name, LinkedHashMap<String, String> rules) {}

  record NamedPolicies(List<NamedRules> list) {}

  record MapRules(Map<String, String> rules) {}

  /** Skips the rule "new", as an earlier version of an application might. */
  record KnownRules(LinkedHashMap<String, String> rules) {
    KnownRules {
      rules.remove("new");
    }
  }

  record UnorderedRules(HashMap<String, String> rules) {}

  record UntypedKeys(Map<Object, String> rules) {}

  record IntegerKeys(Map<Integer, String> rules) {}

  record UntypedElements(Set<Object> rules) {}

  record UntypedValue(Object rules) {}

  record CompositeElements(Set<UntypedValue> rules) {}

  record Dates(Set<Date> rules) {}

  static final class IdentityRule {
    public Object id = 7L;
  }

  record IdentityElements(Set<IdentityRule> rules) {}

  record Settings(Properties values) {}

  record DenyList(Set<String> users) {}

  static final class DenyBean {
    public Set<String> users = Set.of();
  }

  record Jobs(Queue<String> names) {}

  record SortedJobs(PriorityQueue<String> names) {}

  record SortedDenyList(SortedSet<String> users) {}

  record CaseInsensitiveDenyList(Set<String> users) {
    CaseInsensitiveDenyList {
      users = createSortedSet(String.CASE_INSENSITIVE_ORDER, users);
    }
  }

  private final JacksonVersion version;

  CollectionOrderTest(JacksonVersion version) {
    this.version = version;
  }

  @Test
  void mergeInsertsAKeyAtItsIndex() throws IOException {
    assertThat(
            updateRow(
                createCodec(version, Rules.class),
                "{'rules':{'*':'allow'},'x':1}",
                value -> value.rules().putFirst("eve", "deny")))
        .isEqualTo("{'rules':{'eve':'deny','*':'allow'},'x':1}");
  }

  @Test
  void mergeStoresANewKeyOrderBesideUnknownMembers() throws IOException {
    assertThat(
            updateRow(
                createCodec(version, Policies.class),
                "{'list':[{'rules':{'*':'allow','eve':'deny'},'x':1}]}",
                value -> value.list().getFirst().rules().putFirst("eve", "deny")))
        .isEqualTo("{'list':[{'rules':{'eve':'deny','*':'allow'},'x':1}]}");
  }

  @Test
  void mergeStoresTheKeyOrderOfAnEditedElement() throws IOException {
    assertThat(
            updateRow(
                createCodec(version, NamedPolicies.class),
                "{'list':[{'name':'a','rules':{'*':'allow','eve':'deny'}}],'x':1}",
                value -> {
                  LinkedHashMap<String, String> rules = value.list().getFirst().rules();
                  rules.putFirst("eve", "deny");
                  value.list().set(0, new NamedRules("b", rules));
                }))
        .isEqualTo("{'list':[{'name':'b','rules':{'eve':'deny','*':'allow'}}],'x':1}");
  }

  @Test
  void mergeSwapsElementsThatDifferOnlyInKeyOrder() throws IOException {
    String first = "{'rules':{'*':'allow','eve':'deny'}}";
    String second = "{'rules':{'eve':'deny','*':'allow'}}";
    assertThat(
            updateRow(
                createCodec(version, NamedPolicies.class),
                "{'list':[" + first + "," + second + "]}",
                value -> Collections.reverse(value.list())))
        .isEqualTo("{'list':[" + second + "," + first + "]}");
  }

  @Test
  void randomMergeReadsBackInKeyOrder() throws IOException {
    JsonCodec<NamedPolicies> codec = createCodec(version, NamedPolicies.class);
    Random random = new Random(1);
    for (int round = 0; round < 2000; round++) {
      NamedPolicies value = createPolicies(random);
      // The space and absent names make the row differ from its encoding, so that it is merged.
      String stored = " " + encodeValue(createPolicies(random)).replace("'name':null,", "");
      String merged;
      try {
        merged = mergeRow(codec, stored, value);
      } catch (IOException e) {
        assertThat(e).as("%s over %s", value, stored).hasMessageContaining("no unique id");
        continue;
      }
      assertThat(TestCodecs.readRow(codec, merged)).as(stored).hasToString(value.toString());
    }
  }

  private static NamedPolicies createPolicies(Random random) {
    List<NamedRules> list = new ArrayList<>();
    for (int count = random.nextInt(4); count > 0; count--) {
      LinkedHashMap<String, String> rules = new LinkedHashMap<>();
      random.ints(4, 0, 3).forEach(key -> rules.put("k" + key, "deny"));
      list.add(new NamedRules(random.nextBoolean() ? null : "n" + random.nextInt(2), rules));
    }
    return new NamedPolicies(list);
  }

  @Test
  void skippedKeyStaysAfterItsPredecessor() throws IOException {
    assertThat(
            updateRow(
                createCodec(version, KnownRules.class),
                "{'rules':{'bob':'deny','new':'allow'}}",
                value -> value.rules().putFirst("eve", "deny")))
        .isEqualTo("{'rules':{'eve':'deny','bob':'deny','new':'allow'}}");
  }

  @Test
  void mergeStoresTheKeyOrderOfAView() throws IOException {
    Map<String, String> sortedRules = new TreeMap<>(Map.of("a", "deny", "b", "allow"));
    assertThat(
            mergeRow(
                createCodec(version, MapRules.class),
                "{'rules':{'b':'allow','a':'deny'},'x':1}",
                new MapRules(Collections.unmodifiableMap(sortedRules))))
        .isEqualTo("{'rules':{'a':'deny','b':'allow'},'x':1}");
  }

  @Test
  void mergeKeepsAKeyOrderThatTheClassDoesNotDecode() throws IOException {
    assertThat(
            updateRow(
                createCodec(version, UnorderedRules.class),
                "{'rules':{'b':'deny','a':'deny'}}",
                value -> value.rules().put("a", "allow")))
        .isEqualTo("{'rules':{'b':'deny','a':'allow'}}");
  }

  @Test
  void setKeepsItsOrderInRecordsBeansAndMerges() throws IOException {
    JsonCodec<DenyList> codec = createCodec(version, DenyList.class);
    DenyList value = new DenyList(new LinkedHashSet<>(List.of("c", "a", "b")));

    assertThat(codec.decode(codec.encode(value)).users()).containsExactly("c", "a", "b");
    assertThat(mergeRow(codec, "{'users':['a','b','c'],'x':1}", value))
        .isEqualTo("{'users':['c','a','b'],'x':1}");
    DenyBean bean =
        TestCodecs.readRow(createCodec(version, DenyBean.class), "{'users':['c','a','b']}");
    assertThat(bean.users).containsExactly("c", "a", "b");
  }

  /** Only Jackson 3 decodes it as an {@code EnumSet}. */
  @Test
  void setOfEnumsKeepsItsOrderOrIsRefused() throws IOException {
    record Units(Set<TimeUnit> units) {}
    Units value = new Units(new LinkedHashSet<>(List.of(TimeUnit.DAYS, TimeUnit.SECONDS)));

    if (version == JacksonVersion.JACKSON_2) {
      JsonCodec<Units> codec = createCodec(version, Units.class);
      assertThat(codec.decode(codec.encode(value))).hasToString(value.toString());
    } else {
      assertThatThrownBy(() -> encodeValue(value)).hasMessageContaining("in another order");
    }
  }

  @Test
  void unorderedCopyOfADecodedSetIsNoChange() throws IOException {
    record DenyLists(String name, List<DenyList> lists) {}
    DenyList copy = new DenyList(new HashSet<>(List.of("a", "b", "c")));

    assertThat(
            mergeRow(
                createCodec(version, DenyLists.class),
                "{'lists':[{'users':['c','a','b'],'x':1}]}",
                new DenyLists("n", List.of(copy))))
        .isEqualTo("{'lists':[{'users':['c','a','b'],'x':1}],'name':'n'}");
  }

  @Test
  void refusesAPriorityQueueThatWouldLoseItsOrder() throws IOException {
    PriorityQueue<String> reversed = new PriorityQueue<>(Comparator.reverseOrder());
    for (Object value : List.of(new Jobs(new PriorityQueue<>()), new SortedJobs(reversed))) {
      assertThatThrownBy(() -> encodeValue(value), "put of %s", value)
          .hasMessageContaining("without its comparator");
    }
    assertThat(encodeValue(new SortedJobs(new PriorityQueue<>(List.of("a")))))
        .isEqualTo("{'names':['a']}");
  }

  @Test
  void refusesACollectionThatWouldLoseItsComparator() {
    SortedSet<String> users = createSortedSet(String.CASE_INSENSITIVE_ORDER, Set.of("Eve"));
    Map<String, String> rules = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
    for (Object value :
        List.of(
            new DenyList(users),
            new DenyList(Collections.unmodifiableSet(users)),
            new SortedDenyList(users),
            new SortedDenyList(new TreeSet<>(Set.of("a", "b")).descendingSet()),
            new MapRules(rules),
            new MapRules(Collections.unmodifiableMap(rules)))) {
      assertThatThrownBy(() -> encodeValue(value), "put of %s", value)
          .hasMessageContaining("without its comparator");
    }
  }

  @Test
  void refusesAKeyOrSetElementThatWouldReadBackAsItsJson() {
    UUID id = new UUID(1, 2);
    for (Object value :
        List.of(
            new UntypedKeys(Map.of(1, "deny")),
            new UntypedKeys(Map.of("a", "allow", id, "deny")),
            new UntypedKeys(Map.of(DayOfWeek.MONDAY, "deny")),
            new UntypedValue(Map.of(1, "deny")),
            new UntypedElements(Set.of("a", id)),
            new UntypedElements(Set.of(7L)),
            new UntypedElements(Set.of(List.of(7L))),
            new UntypedElements(Set.of(Map.of("id", id))),
            new CompositeElements(Set.of(new UntypedValue(id))),
            new CompositeElements(Set.of(new UntypedValue(Set.of("eve")))),
            new Dates(Set.of(new Timestamp(5))),
            new UntypedElements(Set.of(new DenyList(Set.of("eve")))))) {
      assertThatThrownBy(() -> encodeValue(value), "put of %s", value)
          .hasMessageContaining("/rules")
          .hasMessageContaining("a lookup would miss it");
    }
  }

  @Test
  void acceptsKeysAndSetElementsThatKeepTheirClass() throws IOException {
    assertThat(encodeValue(new UntypedKeys(Map.of("1", "deny"))))
        .asString()
        .isEqualTo("{'rules':{'1':'deny'}}");
    assertThat(encodeValue(new IntegerKeys(Map.of(1, "deny"))))
        .asString()
        .isEqualTo("{'rules':{'1':'deny'}}");
    assertThat(encodeValue(new UntypedElements(Set.of(1, "1", true, List.of("a")))))
        .asString()
        .contains("'1'", "true", "['a']");
    assertThat(encodeValue(new UntypedValue(Set.of(7L)))).asString().isEqualTo("{'rules':[7]}");
    assertThat(encodeValue(new CompositeElements(Set.of(new UntypedValue(List.of(7))))))
        .asString()
        .isEqualTo("{'rules':[{'rules':[7]}]}");
    assertThat(encodeValue(new IdentityElements(Set.of(new IdentityRule()))))
        .asString()
        .isEqualTo("{'rules':[{'id':7}]}");
  }

  @Test
  void refusesPropertiesWhoseDefaultShowsThroughAValueThatIsNoString() {
    Properties defaults = new Properties();
    defaults.setProperty("access", "deny");
    Properties values = new Properties(defaults);
    values.put("access", 1);

    assertThatThrownBy(() -> encodeValue(new Settings(values)))
        .hasMessageContaining("without its default properties");
  }

  @Test
  void refusesPropertiesThatWouldLoseTheirDefaults() throws IOException {
    Properties defaults = new Properties();
    defaults.setProperty("denied", "all");
    Settings settings = new Settings(new Properties(defaults));

    assertThatThrownBy(() -> encodeValue(settings))
        .hasMessageContaining("/values would read back without its default properties");

    settings.values().setProperty("denied", "eve");
    assertThat(encodeValue(settings)).asString().contains("eve");
  }

  @Test
  void acceptsNaturalOrderAndAComparatorThatTheClassApplies() throws IOException {
    Set<String> users = Set.of("Eve");
    for (Object value :
        List.of(
            new DenyList(new TreeSet<>(users)),
            new SortedDenyList(createSortedSet(Comparator.naturalOrder(), users)),
            new CaseInsensitiveDenyList(users))) {
      assertThat(encodeValue(value)).isEqualTo("{'users':['Eve']}");
    }
  }

  private static SortedSet<String> createSortedSet(
      Comparator<String> comparator, Set<String> elements) {
    SortedSet<String> set = new TreeSet<>(comparator);
    set.addAll(elements);
    return set;
  }

  @SuppressWarnings("unchecked") // The codec is used only for value.
  private <T> String encodeValue(T value) throws IOException {
    return TestCodecs.toSingleQuoted(
        createCodec(version, (Class<T>) value.getClass()).encode(value));
  }
}
