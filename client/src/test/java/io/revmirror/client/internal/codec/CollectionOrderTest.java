package io.revmirror.client.internal.codec;

import static io.revmirror.client.internal.codec.TestCodecs.createCodec;
import static io.revmirror.client.internal.codec.TestCodecs.mergeRow;
import static io.revmirror.client.internal.codec.TestCodecs.updateRow;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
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

  record MapRules(Map<String, String> rules) {}

  record UnorderedRules(HashMap<String, String> rules) {}

  record DenyList(Set<String> users) {}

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
