package io.revmirror.client.internal.codec;

import static io.revmirror.client.internal.codec.TestCodecs.updateRow;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.fasterxml.jackson.annotation.JsonAlias;
import com.fasterxml.jackson.annotation.JsonAnySetter;
import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonProperty;
import io.revmirror.engine.ExpectedFailure;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.EnumSource;

/** Merges of classes in which no name or annotation links an unwritten member to its field. */
@ParameterizedClass
@EnumSource(JacksonVersion.class)
class DependencyProbeTest {
  private final JacksonVersion version;

  DependencyProbeTest(JacksonVersion version) {
    this.version = version;
  }

  static class Named {
    public String name;
  }

  static final class Settings extends Named {
    boolean isEnabled;
    String planName = "free";
    final AtomicLong limitValue = new AtomicLong();
    TimeUnit timeUnit = TimeUnit.SECONDS;
    Optional<UUID> ownerId = Optional.empty();
    Pattern compiledPattern;
    byte[] keyBytes;
    final Set<String> tagSet = new HashSet<>();
    List<Named> stepList;
    Map<String, String> labelMap;

    public void setEnabled(boolean value) {
      isEnabled = value;
    }

    public void setPlan(String value) {
      planName = value;
    }

    public void setLimit(long value) {
      limitValue.set(value);
    }

    public void setUnit(String value) {
      timeUnit = TimeUnit.valueOf(value);
    }

    public void setOwner(UUID value) {
      ownerId = Optional.of(value);
    }

    public void setPattern(String value) {
      compiledPattern = Pattern.compile(value);
    }

    public void setKey(byte[] value) {
      keyBytes = value;
    }

    public void setTags(List<String> value) {
      tagSet.addAll(value);
    }

    public void setSteps(List<Named> value) {
      stepList = value;
    }

    public void setLabels(Map<String, String> value) {
      labelMap = value;
    }
  }

  @Test
  void refusesAChangeOfAFieldThatHoldsAStringOrNumber() throws IOException {
    String stored =
        "{'name':'a','x':1,'limit':5,'unit':'DAYS','owner':'%s','pattern':'a+','key':'AAECAAECAAEC','tags':['t','u'],'steps':[{'name':'x'},{'name':'y'}],'labels':{'k':'v'}}"
            .formatted(new UUID(1, 2));
    assertMerged(Settings.class, stored, value -> value.stepList = List.copyOf(value.stepList));
    assertMerged(Settings.class, stored, value -> value.setPlan("not stored"));
    assertRefused(Settings.class, stored, value -> value.setLimit(6), "/limit");

    assertRefused(Settings.class, stored, value -> value.setOwner(new UUID(1, 3)), "/owner");
    assertRefused(Settings.class, stored, value -> value.setPattern("b+"), "/pattern");
    assertRefused(Settings.class, stored, value -> value.keyBytes[0] = 9, "/key");

    assertRefused(Settings.class, stored, value -> value.tagSet.remove("u"), "/tags/1");
    assertRefused(
        Settings.class, stored, value -> Collections.reverse(value.stepList), "/steps/0/name");

    assertRefused(Settings.class, stored, value -> value.labelMap = null, "/labels/k");
  }

  @Test
  void refusesAChangeOfAMemberStoredWithItsInitialValue() {
    String stored = "{'enabled':false,'plan':'free','limit':0,'tags':[]}";

    assertRefused(Settings.class, stored, value -> value.setPlan("paid"), "/plan");
    assertRefused(Settings.class, stored, value -> value.setLimit(7), "/limit");

    assertRefused(Settings.class, "{'plan':null}", value -> value.setPlan("paid"), "/plan");
  }

  @Test
  void refusesAnAddedElement() {
    assertRefusalIsExpectedFailure(
        Settings.class, "{'tags':['t']}", value -> value.tagSet.add("u"));
  }

  @Test
  void refusesAChangedReference() {
    assertRefusalIsExpectedFailure(Team.class, TEAM, team -> team.setLead("2"));
    assertRefusalIsExpectedFailure(
        Task.class, "{'service':'mail'}", task -> task.setService("sms"));
  }

  @Test
  void refusesAChangeOfAnEnum() {
    assertRefusalIsExpectedFailure(
        Settings.class, "{'unit':'SECONDS'}", value -> value.setUnit("DAYS"));
  }

  static final class User {
    public String id;
    int rank;
    Team parent;

    public void setLevel(int value) {
      rank = value;
    }
  }

  static final class Team extends Named {
    public List<User> users;
    public Set<User> userSet;
    final Map<String, User> usersById = new HashMap<>();
    User selectedUser;
    User leadUser;

    public void setUsers(List<User> value) {
      users = value;
      users.sort(Comparator.comparing(user -> user.id));
      for (User user : users) {
        user.parent = this;
        usersById.put(user.id, user);
      }
      selectedUser = users.getFirst();
    }

    public void setLead(String id) {
      leadUser = usersById.get(id);
    }
  }

  private static final String TEAM =
      "{'name':'a','users':[{'id':'3','level':0},{'id':'2','level':7},{'id':'4'}],'lead':'3'}";

  @Test
  void mergesReorderedAddedAndRemovedElements() throws IOException {
    JsonCodec<Team> codec = TestCodecs.createCodec(version, Team.class);
    User added = new User();
    added.id = "1";
    assertThat(updateRow(codec, TEAM, team -> team.users.add(added))).contains("{'id':'1'}");
    assertThat(updateRow(codec, TEAM, team -> team.users.removeFirst())).doesNotContain("7");
    assertThat(updateRow(codec, TEAM, team -> Collections.reverse(team.users)))
        .contains("[{'id':'4'},");
    assertMerged(Team.class, TEAM, team -> team.selectedUser = team.users.get(1));
  }

  @Test
  void refusesAnExchangeBetweenElements() {
    assertRefused(
        Team.class,
        TEAM,
        team -> {
          team.users.get(0).setLevel(0);
          team.users.get(1).setLevel(7);
        },
        "/users/1/level");
  }

  @Test
  void comparesSetElementsWithEqualEncodingsTogether() throws IOException {
    JsonCodec<Team> codec = TestCodecs.createCodec(version, Team.class);
    String stored = "{'users':[{'id':'1'}],'userSet':[{'level':7},{'level':0},{'level':7}]}";
    for (int iteration = 0; iteration < 100; iteration++) {
      assertThat(updateRow(codec, stored, team -> team.name = "b")).contains("'name':'b'");
      assertThatThrownBy(
              () -> updateRow(codec, stored, team -> team.userSet.iterator().next().rank ^= 7))
          .hasMessageContaining("changes member /userSet/");
    }
  }

  static final class Service {
    long callCount;
    String token;
  }

  static final class Task extends Named {
    static final Map<String, Service> SERVICES =
        Map.of("mail", new Service(), "sms", new Service());
    Service resolvedService;
    String cache;

    public void setService(String id) {
      resolvedService = SERVICES.get(id);
      resolvedService.callCount++;
    }

    public void setToken(String value) {
      SERVICES.get("mail").token = value;
    }
  }

  @Test
  void sharedObjectIsNoChangeAndKeepsItsStoredValue() throws IOException {
    String stored = "{'name':'a','service':'mail','token':'t'}";
    assertMerged(Task.class, stored, task -> task.resolvedService.callCount++);

    assertMerged(Task.class, stored, task -> task.cache = "filled");
    assertThat(Task.SERVICES.get("mail").token).isEqualTo("t");
  }

  static final class Address {
    final String text;
    final Set<Address> neighbors = new HashSet<>();
    int cachedLength = -1;

    @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
    Address(String value) {
      if (!value.contains("@")) {
        throw new IllegalArgumentException("value lacks @: " + value);
      }
      text = value;
    }
  }

  static final class Mail extends Named {
    List<Address> recipients;

    public void setTo(List<Address> value) {
      recipients = value;
      value.forEach(address -> address.neighbors.addAll(value));
    }
  }

  @Test
  void lazyCacheInACyclicValueIsNoChange() throws IOException {
    String stored =
        IntStream.range(0, 30)
            .mapToObj("'user%d@example.org'"::formatted)
            .collect(Collectors.joining(",", "{'name':'a','to':[", "]}"));
    assertMerged(Mail.class, stored, mail -> mail.recipients.get(3).cachedLength = 4);
    assertRefused(Mail.class, stored, mail -> mail.recipients.set(3, new Address("v@x")), "/to/3");
  }

  static final class Signed extends Named {
    String signature;
    int setterCallCount;
    TimeUnit timeUnit;
    int cursor;

    @JsonAlias("offset")
    public int start;

    @JsonCreator
    Signed(@JsonProperty("name") String name, @JsonProperty("key") String key) {
      this.name = name;
      signature = name + key;
    }

    public void setStart(int value) {
      start = value;
      cursor = value;
      setterCallCount++;
    }

    public void setUnit(String value) {
      timeUnit = TimeUnit.valueOf(value);
      setterCallCount++;
    }
  }

  @Test
  void stateThatWrittenMembersFeedIsNoChange() throws IOException {
    String stored = "{'name':'a','key':'k','offset':3,'unit':'DAYS'}";
    assertMerged(Signed.class, stored, value -> value.signature = null);
    assertMerged(Signed.class, stored, value -> value.setStart(3));
    assertMerged(Signed.class, stored, value -> value.cursor++);
    assertRefused(Signed.class, stored, value -> value.signature = "other", "/key");
  }

  static final class Extensible extends Named {
    final Map<String, Object> attributes = new HashMap<>();

    @JsonAnySetter
    void putAttribute(String key, Object value) {
      attributes.put(key, value);
    }
  }

  @Test
  void refusesAChangeOfAnUntypedMember() throws IOException {
    String stored = "{'name':'a','x':2}";
    assertMerged(Extensible.class, stored, value -> value.putAttribute("y", 1));
    assertRefused(Extensible.class, stored, value -> value.putAttribute("x", 3), "/x");
  }

  @Test
  void unchangedPutKeepsARowWithDuplicateNames() throws IOException {
    String stored = "{'name':'a','x':1,'x':2}";
    assertThat(updateRow(TestCodecs.createCodec(version, Named.class), stored, _ -> {}))
        .isEqualTo(stored);
  }

  static final class Varying extends Named {
    static LongSupplier generator;
    long generatedValue = generator.getAsLong();
    String address;

    public void setEmail(String value) {
      address = value;
      generatedValue = generator.getAsLong();
    }
  }

  /** Merges once for each sequence of values that a random bit can have in ten calls. */
  private void mergeWithEveryBitSequence(String stored) throws IOException {
    JsonCodec<Varying> codec = TestCodecs.createCodec(version, Varying.class);
    for (int sequence = 0; sequence < 1 << 10; sequence++) {
      AtomicLong bits = new AtomicLong(sequence);
      Varying.generator = () -> bits.getAndUpdate(value -> value >> 1) & 1;
      assertThat(updateRow(codec, stored, _ -> {})).isEqualTo(stored);
    }
  }

  @Test
  void randomFieldBesideAnUnknownMemberIsNoChange() throws IOException {
    mergeWithEveryBitSequence("{'name':'a','x':1}");
  }

  @Test
  void randomFieldBesideAnUnwrittenMemberIsNoChange() throws IOException {
    mergeWithEveryBitSequence("{'name':'a','email':'e'}");
  }

  static final class Grant extends Named {
    boolean isGranted;
    UUID subjectId;

    @JsonCreator
    Grant(@JsonProperty("allow") boolean allow, @JsonProperty("user") UUID user) {
      isGranted = allow;
      subjectId = user;
    }
  }

  @Test
  void refusesAChangeOfAFormattedValueThatACreatorReads() {
    assertRefused(
        Grant.class,
        "{'user':'%s'}".formatted(new UUID(1, 2)),
        grant -> grant.subjectId = null,
        "/user");
  }

  @Test
  void refusesAChangeOfABooleanThatACreatorReads() {
    assertRefusalIsExpectedFailure(Grant.class, "{'allow':true}", grant -> grant.isGranted = false);
  }

  @Test
  void refusesAChangeOfAFieldThatAChangedWrittenMemberFeeds() {
    assertRefusalIsExpectedFailure(
        Signed.class,
        "{'name':'a','key':'k'}",
        value -> {
          value.name = "b";
          value.signature = "bq";
        });
  }

  static final class Login extends Named {
    String hash;

    public void setPassword(String value) {
      hash = UUID.randomUUID() + value;
    }
  }

  @Test
  void saltedFieldIsNoChange() throws IOException {
    assertMerged(Login.class, "{'name':'a','password':'p'}", _ -> {});
  }

  @Test
  void refusesAChangeOfASaltedField() {
    assertRefusalIsExpectedFailure(
        Login.class, "{'password':'p'}", login -> login.setPassword("q"));
  }

  @Test
  void clockIsNoChangeWheneverItAdvances() throws IOException {
    for (int tickIndex = 1; tickIndex < 20; tickIndex++) {
      AtomicLong remainingCount = new AtomicLong(tickIndex);
      Varying.generator = () -> remainingCount.getAndDecrement() > 0 ? 2 : 3;
      assertMerged(Varying.class, "{'name':'a','email':'e'}", value -> value.generatedValue = 1);
    }
  }

  @Test
  void decodingCountDoesNotGrowWithTheUnknownMembers() throws IOException {
    List<Long> decodingCounts = new ArrayList<>();
    for (int memberCount : List.of(2, 1000)) {
      AtomicLong decodingCount = new AtomicLong();
      Varying.generator = () -> Long.signum(decodingCount.incrementAndGet());
      String stored =
          IntStream.range(0, memberCount)
              .mapToObj("'x%d':[1]"::formatted)
              .collect(Collectors.joining(",", "{'name':'a',", "}"));
      assertMerged(Varying.class, stored, value -> value.generatedValue = 7);
      decodingCounts.add(decodingCount.get());
    }
    assertThat(decodingCounts.getLast()).isEqualTo(decodingCounts.getFirst());
  }

  /** Asserts that a change of {@code name} is saved together with {@code edit}. */
  private <T extends Named> void assertMerged(Class<T> type, String stored, Consumer<T> edit)
      throws IOException {
    assertThat(
            updateRow(
                TestCodecs.createCodec(version, type),
                stored,
                edit.andThen(value -> value.name = "b")))
        .isEqualTo(stored.replace("'a'", "'b'"));
  }

  private <T> void assertRefusalIsExpectedFailure(Class<T> type, String stored, Consumer<T> edit) {
    JsonCodec<T> codec = TestCodecs.createCodec(version, type);
    Throwable failure = catchThrowable(() -> updateRow(codec, stored, edit));
    ExpectedFailure.assertFails("not to be null", () -> assertThat(failure).isNotNull());
  }

  private <T> void assertRefused(Class<T> type, String stored, Consumer<T> edit, String pointer) {
    assertThatThrownBy(() -> updateRow(TestCodecs.createCodec(version, type), stored, edit))
        .hasMessageContaining("changes member " + pointer + ",");
  }
}
