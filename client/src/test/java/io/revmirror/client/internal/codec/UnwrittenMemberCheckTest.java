package io.revmirror.client.internal.codec;

import static com.fasterxml.jackson.annotation.JsonProperty.Access.WRITE_ONLY;
import static io.revmirror.client.internal.codec.TestCodecs.mergeRow;
import static io.revmirror.client.internal.codec.TestCodecs.readRow;
import static io.revmirror.client.internal.codec.TestCodecs.updateRow;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.fasterxml.jackson.annotation.JsonAlias;
import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.JsonUnwrapped;
import io.revmirror.engine.ExpectedFailure;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.EnumSource;

/** Merges of classes with members that the mapper only reads. */
@ParameterizedClass
@EnumSource(JacksonVersion.class)
class UnwrittenMemberCheckTest {
  private final JacksonVersion version;

  UnwrittenMemberCheckTest(JacksonVersion version) {
    this.version = version;
  }

  static class Item {
    public String name = "new";

    @JsonProperty(access = WRITE_ONLY)
    public UUID token = new UUID(0, 0);

    @JsonProperty(access = WRITE_ONLY)
    @JsonAlias("created")
    public long createdMillis = 1_800_000_000_000L;

    @JsonProperty(access = WRITE_ONLY)
    public long limit = Long.MAX_VALUE;
  }

  static final class Order {
    public String name;
    public List<Item> items;
    public Set<Item> itemSet;
  }

  @Test
  void refusesAChangeOfAMemberStoredUnderAnAlias() throws IOException {
    JsonCodec<Item> codec = createCodec(Item.class);
    String stored = "{'name':'a','created':1900000000000}";
    assertThat(updateRow(codec, stored, item -> item.name = "b"))
        .isEqualTo(stored.replace("'a'", "'b'"));
    assertRefused(codec, stored, item -> item.createdMillis++, "/createdMillis");
    assertThatThrownBy(() -> mergeRow(codec, stored, new Item()))
        .hasMessageContaining("changes member /createdMillis");
  }

  @Test
  void mergesIfOnlySomeElementsStoreAMember() throws IOException {
    JsonCodec<Order> codec = createCodec(Order.class);
    String items =
        "[{'name':'x','createdMillis':5},{'name':'y'},{'name':'z','token':'%s'}]"
            .formatted(new UUID(1, 2));
    String stored = "{'name':'a','items':%s,'itemSet':%s}".formatted(items, items);
    for (int iteration = 0; iteration < 50; iteration++) {
      assertThat(updateRow(codec, stored, order -> order.name = "b"))
          .isEqualTo(stored.replace("'a'", "'b'"));
    }
    assertThat(updateRow(codec, stored, order -> Collections.swap(order.items, 0, 1)))
        .contains("'items':[{'name':'y'},{'name':'x','createdMillis':5},");
    assertRefused(
        codec, stored, order -> order.items.get(0).createdMillis++, "/items/0/createdMillis");
    assertRefused(
        codec, stored, order -> order.items.get(1).createdMillis = 5, "/items/1/createdMillis");
  }

  @Test
  void mergesASetWhoseElementsDifferOnlyInUnwrittenMembers() throws IOException {
    JsonCodec<Order> codec = createCodec(Order.class);
    String stored =
        "{'name':'a','itemSet':[{'name':'x','limit':1},{'name':'x','limit':2},{'name':'x','createdMillis':5}]}";
    for (int iteration = 0; iteration < 1000; iteration++) {
      assertThat(updateRow(codec, stored, order -> order.name = "b"))
          .isEqualTo(stored.replace("'a'", "'b'"));
    }
  }

  @Test
  void refusesAnExchangeBetweenElements() throws IOException {
    record Login(String user, @JsonProperty(access = WRITE_ONLY) String hash) {}
    record Logins(List<Login> list, Set<Login> set) {}
    JsonCodec<Logins> codec = createCodec(Logins.class);
    String elements = "[{'user':'a','hash':'1'},{'user':'b','hash':'2'}]";
    List<Login> exchanged = List.of(new Login("a", "2"), new Login("b", "1"));
    assertThatThrownBy(
            () -> mergeRow(codec, "{'list':" + elements + "}", new Logins(exchanged, null)))
        .hasMessageContaining("changes member /list/0/hash");
    assertThatThrownBy(
            () ->
                mergeRow(
                    codec, "{'set':" + elements + "}", new Logins(null, Set.copyOf(exchanged))))
        .hasMessageContaining("changes member /set/0/hash");
    assertRefused(
        codec,
        "{'list':" + elements.replace("'b'", "'a'") + "}",
        logins -> Collections.reverse(logins.list()),
        "/list/0/hash");
  }

  @Test
  void refusesAValueThatOnlyAnotherRowStores() throws IOException {
    JsonCodec<Item> codec = createCodec(Item.class);
    Item item = readRow(codec, "{'name':'a','createdMillis':5}");
    assertThatThrownBy(() -> mergeRow(codec, "{'name':'b'}", item))
        .hasMessageContaining("changes member /createdMillis");
    assertThat(mergeRow(codec, "{'name':'b'}", readRow(codec, "{'name':'a'}")))
        .isEqualTo("{'name':'a'}");
  }

  @Test
  void newObjectMustHaveItsInitialValues() throws IOException {
    JsonCodec<Order> codec = createCodec(Order.class);
    Item item = new Item();
    assertThat(updateRow(codec, "{'items':[]}", order -> order.items.add(item)))
        .isEqualTo("{'items':[{'name':'new'}]}");
    item.limit = 0;
    assertRefused(codec, "{'items':[]}", order -> order.items.add(item), "/items/0/limit");
  }

  static class Request {
    public String name = "new";

    @JsonProperty(access = WRITE_ONLY)
    public UUID token = UUID.randomUUID();
  }

  @Test
  void refusesAnAssignmentToAVaryingMemberOfANewObject() {
    Request request = new Request();
    request.token = new UUID(1, 2);
    assertThatThrownBy(() -> mergeRow(createCodec(Request.class), "{'name':'a'}", request))
        .hasMessageContaining("changes member /token,");
  }

  static final class IgnoredTokenRequest {
    public String name;

    @JsonIgnore
    @JsonProperty(access = WRITE_ONLY)
    public UUID token = UUID.randomUUID();
  }

  @Test
  void refusalOfARandomInitialValueNamesTheRemedies() throws IOException {
    String stored = "{'name':'a'}";
    assertThatThrownBy(
            () -> updateRow(createCodec(Request.class), stored, value -> value.name = "b"))
        .hasMessageContainingAll(
            "member /token,",
            "constant initial value",
            "@JsonIgnore",
            "let the mapper write it",
            "Transaction.replace");
    assertThat(updateRow(createCodec(IgnoredTokenRequest.class), stored, value -> value.name = "b"))
        .isEqualTo("{'name':'b'}");
  }

  static final class Entry {
    public String name = "new";

    @SuppressWarnings("UnusedVariable") // The codec reads it by reflection.
    private long stamp = ThreadLocalRandom.current().nextLong();

    @JsonAlias("version")
    public void setStamp(long value) {
      stamp = value;
    }
  }

  static final class Cache {
    public String name;
    public List<Entry> entries;
    public Set<Entry> entrySet;

    @JsonAlias("head")
    public Entry first;

    @JsonUnwrapped(prefix = "min_")
    public Entry minimum;

    @JsonUnwrapped(prefix = "max_")
    public Entry maximum;

    private Entry fallback;

    public void setFallback(Entry value) {
      fallback = value;
    }

    public void setEntries(List<Entry> value) {
      entries = value;
      entries.sort(Comparator.comparing(entry -> entry.name));
    }
  }

  @Test
  void setterOnlyMemberIsComparedOnlyWhereTheRowStoresIt() throws IOException {
    JsonCodec<Cache> codec = createCodec(Cache.class);
    String entries = "[{'name':'y'},{'name':'x','stamp':5},{'name':'y','stamp':6},{}]";
    String stored = "{'name':'a','entries':%s,'entrySet':%s}".formatted(entries, entries);
    for (int iteration = 0; iteration < 50; iteration++) {
      assertThat(updateRow(codec, stored, cache -> cache.name = "b"))
          .isEqualTo(stored.replace("'a'", "'b'"));
    }
    // The setter sorts the entries: new, x, y, y.
    assertThat(updateRow(codec, stored, cache -> cache.entries.get(2).setStamp(7)))
        .isEqualTo(stored);
    assertRefused(codec, stored, cache -> cache.entries.get(1).setStamp(7), "/entries/1/stamp");
    assertRefused(codec, stored, cache -> cache.entries.get(3).setStamp(7), "/entries/3/stamp");
  }

  @Test
  void findsASetterOnlyMemberUnderAliasesAndPrefixes() throws IOException {
    JsonCodec<Cache> codec = createCodec(Cache.class);
    String stored = "{'head':{'version':1},'min_stamp':2,'fallback':{'name':'x'}}";
    assertThat(updateRow(codec, stored, cache -> cache.maximum.setStamp(7))).isEqualTo(stored);
    assertThat(updateRow(codec, stored, cache -> cache.fallback.setStamp(7))).isEqualTo(stored);
    assertRefused(codec, stored, cache -> cache.first.setStamp(7), "/first/stamp");
    assertRefused(codec, stored, cache -> cache.minimum.setStamp(7), "/min_stamp");
    assertRefused(codec, stored, cache -> cache.fallback.name = "y", "/fallback/name");
  }

  static final class Document {
    public String name;

    @SuppressWarnings("UnusedVariable") // The codec reads it by reflection.
    private boolean dirty;

    public void setDirty(boolean value) {
      dirty = value;
    }

    public Request getRequest() {
      return new Request();
    }
  }

  @Test
  void refusesAChangeOfAMemberStoredWithItsInitialValue() {
    assertRefused(
        createCodec(Document.class), "{'dirty':false}", value -> value.setDirty(true), "/dirty");
  }

  @Test
  void objectThatAGetterComputesIsNoChange() throws IOException {
    assertThat(updateRow(createCodec(Document.class), "{'name':'a'}", value -> value.name = "b"))
        .isEqualTo("{'name':'b'}");
  }

  static final class Page {
    public String title;

    @JsonProperty(access = WRITE_ONLY)
    public String slug;

    @JsonCreator
    Page(@JsonProperty("title") String title) {
      this.title = title;
      this.slug = title;
    }
  }

  @Test
  void derivedMemberMustEqualThatOfTheMergedRow() throws IOException {
    JsonCodec<Page> codec = createCodec(Page.class);
    assertRefused(codec, "{'title':'a'}", page -> page.title = "b", "/slug");
    assertRefused(codec, "{'title':'a'}", page -> page.slug = "b", "/slug");
    assertThat(mergeRow(codec, "{'title':'a'}", new Page("b"))).isEqualTo("{'title':'b'}");
  }

  static final class Timer {
    public long startNanos = System.nanoTime();

    public long getElapsedNanos() {
      return System.nanoTime() - startNanos;
    }
  }

  static final class Job {
    public String name;

    @JsonProperty(access = WRITE_ONLY)
    public Timer timer = new Timer();
  }

  @Test
  void newResultOfATimeDependentGetterIsNoChange() throws IOException {
    JsonCodec<Job> codec = createCodec(Job.class);
    String stored = "{'name':'a','timer':{'startNanos':5}}";
    assertThat(updateRow(codec, stored, job -> job.name = "b"))
        .isEqualTo(stored.replace("'a'", "'b'"));
    assertRefused(codec, stored, job -> job.timer.startNanos--, "/timer/startNanos");
  }

  @JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "type")
  @JsonSubTypes(@JsonSubTypes.Type(value = ItemPayload.class, name = "item"))
  interface Payload {}

  static final class ItemPayload extends Item implements Payload {}

  static final class Message {
    public Payload payload;
    public Map<String, Item> itemsByKey;
    @JsonUnwrapped public Item header;

    @JsonProperty(access = WRITE_ONLY)
    public Item context = new Item();

    @JsonProperty(access = WRITE_ONLY)
    public Map<String, String> labels = new HashMap<>(Map.of("tier", "free"));
  }

  @Test
  void checksSubtypesMapValuesAndNestedMembers() throws IOException {
    JsonCodec<Message> codec = createCodec(Message.class);
    String stored =
        "{'name':'a','payload':{'type':'item'},'itemsByKey':{'x/~':{}},'context':{'limit':1}}";
    assertThat(updateRow(codec, stored, message -> message.header.name = "b"))
        .isEqualTo(stored.replace("'a'", "'b'"));
    assertRefused(
        codec, stored, message -> ((Item) message.payload).token = null, "/payload/token");
    assertRefused(
        codec,
        stored,
        message -> message.itemsByKey.get("x/~").token = null,
        "/itemsByKey/x~1~0/token");
    assertRefused(codec, stored, message -> message.header.token = null, "/token");
    assertRefused(codec, stored, message -> message.context.token = null, "/context/token");
    assertRefused(codec, stored, message -> message.labels.clear(), "/labels");
  }

  static final class IgnoredFieldUser {
    public String name;
    @JsonIgnore private final String pin;
    @JsonIgnore private String password;
    @JsonIgnore private String apiKey;
    @JsonIgnore private DetachedOwner owner = new DetachedOwner();

    @JsonCreator(mode = JsonCreator.Mode.PROPERTIES)
    IgnoredFieldUser(@JsonProperty("pin") String pin) {
      this.pin = pin;
    }

    @JsonIgnore
    public String getPassword() {
      return password;
    }

    @JsonProperty
    public void setPassword(String value) {
      password = value;
    }

    @JsonProperty(value = "api_key", access = WRITE_ONLY)
    public void setApiKey(String value) {
      apiKey = value;
    }

    public DetachedOwner getOwner() {
      return owner;
    }

    public void setOwner(DetachedOwner value) {
      owner = value;
    }
  }

  @Test
  void refusesAChangeOfAnIgnoredFieldThatTheMapperDecodes() throws IOException {
    JsonCodec<IgnoredFieldUser> codec = createCodec(IgnoredFieldUser.class);
    String stored = "{'name':'a','password':'p','pin':'1','owner':{}}";
    assertThat(updateRow(codec, stored, user -> user.name = "b"))
        .isEqualTo(stored.replace("'a'", "'b'"));
    assertThat(updateRow(codec, stored, user -> user.setOwner(null))).isEqualTo(stored);
    assertRefused(codec, stored, user -> user.setPassword("q"), "/password");
    assertRefused(codec, stored, user -> user.setApiKey(user.apiKey + "k"), "/api_key");
    assertThat(readRow(codec, stored).pin).isEqualTo("1");
    assertThatThrownBy(() -> mergeRow(codec, "{'pin':'1'}", new IgnoredFieldUser("2")))
        .hasMessageContaining("changes member /pin,");
  }

  @Test
  void ignoredRecordComponentIsNoChange() throws IOException {
    record Profile(String name, @JsonIgnore String note) {}
    assertThat(
            mergeRow(createCodec(Profile.class), "{'name':'a','note':'x'}", new Profile("b", "y")))
        .isEqualTo("{'name':'b','note':'x'}");
  }

  static class IgnoredPassword {
    @JsonIgnore String password;
  }

  static final class DecodedPassword extends IgnoredPassword {
    public String name;

    @JsonProperty
    public void setPassword(String value) {
      password = value;
    }
  }

  @Test
  void refusesAChangeOfAnIgnoredFieldThatASubclassDecodes() {
    JsonCodec<DecodedPassword> codec = createCodec(DecodedPassword.class);
    Throwable failure =
        catchThrowable(() -> updateRow(codec, "{'password':'p'}", user -> user.setPassword("q")));
    ExpectedFailure.assertFails("not to be null", () -> assertThat(failure).isNotNull());
  }

  static class OpaqueToken {
    final String raw;

    @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
    OpaqueToken(String text) {
      raw = text;
    }
  }

  static final class Token extends OpaqueToken {
    public String kind = "bearer";

    @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
    Token(String text) {
      super(text);
    }

    public String getValue() {
      return raw;
    }
  }

  static final class Credentials {
    public String name;

    @JsonProperty(access = WRITE_ONLY)
    public Token token;

    @JsonProperty(access = WRITE_ONLY)
    public OpaqueToken opaque;

    private final List<String> roleList = new ArrayList<>();

    @JsonProperty(access = WRITE_ONLY)
    public List<String> getRoles() {
      return roleList;
    }
  }

  @Test
  void refusesAChangeThatOnlyAGetterShows() throws IOException {
    JsonCodec<Credentials> codec = createCodec(Credentials.class);
    String stored = "{'name':'a','token':'old','roles':['admin']}";
    assertThat(updateRow(codec, stored, value -> value.name = "b"))
        .isEqualTo(stored.replace("'a'", "'b'"));
    assertRefused(codec, stored, value -> value.getRoles().add("x"), "/roles");
  }

  @Test
  void refusesAChangeOfAScalarThatOnlyAGetterShows() throws IOException {
    assertRefusalIsExpectedFailure(
        Credentials.class, "{'token':'old'}", value -> value.token = new Token("new"));
  }

  static final class CachingToken {
    public String text;
    @JsonIgnore String[] parts;

    public boolean isParsed() {
      return parts != null;
    }
  }

  static final class TokenHolder {
    public String name;

    @JsonProperty(access = WRITE_ONLY)
    public CachingToken token;
  }

  @Test
  void getterOfAnIgnoredCacheIsNoChange() throws IOException {
    String stored = "{'name':'a','token':{'text':'t'}}";
    assertThat(
            updateRow(
                createCodec(TokenHolder.class),
                stored,
                holder -> {
                  holder.name = "b";
                  holder.token.parts = new String[] {"t"};
                }))
        .isEqualTo(stored.replace("'a'", "'b'"));
  }

  static final class Department {
    public UUID instanceId = UUID.randomUUID();
    public String id;
  }

  static final class Employee extends Item {
    @JsonIgnore public String salt = UUID.randomUUID().toString();
    @JsonIgnore final Department department = new Department();

    @JsonProperty
    public void setSalt(String value) {
      salt = value;
    }

    @JsonProperty("departmentId")
    public void setDepartment(String id) {
      department.id = id;
    }
  }

  @Test
  void varyingIgnoredFieldThatTheRowLacksIsNoChange() throws IOException {
    assertThat(updateRow(createCodec(Employee.class), "{'name':'a'}", value -> value.name = "b"))
        .isEqualTo("{'name':'b'}");
  }

  @Test
  void ignoredObjectThatASetterResolvesIsNoChange() throws IOException {
    String stored = "{'name':'a','salt':'s','departmentId':'1'}";
    assertThat(updateRow(createCodec(Employee.class), stored, value -> value.name = "b"))
        .isEqualTo(stored.replace("'a'", "'b'"));
  }

  @Test
  void refusesAChangeOfAnIgnoredObject() throws IOException {
    assertRefusalIsExpectedFailure(
        Employee.class, "{'departmentId':'1'}", value -> value.setDepartment("2"));
  }

  static final class IgnoredOwnerItem extends Item {
    @JsonIgnore public DetachedOwner owner = new DetachedOwner();
    String password;

    @JsonProperty
    public void setOwner(DetachedOwner value) {
      owner = value;
    }

    public void setPassword(String value) {
      password = value;
    }
  }

  @Test
  void refusesAChangeBesideAnIgnoredFieldThatCannotBeEncoded() {
    JsonCodec<IgnoredOwnerItem> codec = createCodec(IgnoredOwnerItem.class);
    assertRefused(codec, "{'password':'p'}", item -> item.limit = 1, "/limit");
    assertRefused(codec, "{'password':'p'}", item -> item.setPassword("q"), "/password");
  }

  @com.fasterxml.jackson.databind.annotation.JsonDeserialize(builder = BuiltUser.Builder.class)
  @tools.jackson.databind.annotation.JsonDeserialize(builder = BuiltUser.Builder.class)
  static final class BuiltUser {
    public String name;
    String pin;

    static final class Builder {
      private final BuiltUser user = new BuiltUser();

      public Builder withPin(String value) {
        user.pin = value;
        return this;
      }

      public BuiltUser build() {
        return user;
      }
    }
  }

  @Test
  void refusesAChangeOfAMemberThatABuilderDecodes() throws IOException {
    assertRefusalIsExpectedFailure(BuiltUser.class, "{'pin':'1'}", user -> user.pin = "2");
  }

  static final class RenamedParameterUser {
    public String name;
    String secret;
    @JsonIgnore String passwordHash;

    @JsonCreator
    RenamedParameterUser(
        @JsonProperty("secret") String text, @JsonProperty("password_hash") String hash) {
      secret = text;
      passwordHash = hash;
    }
  }

  @Test
  void refusesAChangeOfAnIgnoredFieldWhoseParameterHasAnotherName() throws IOException {
    assertRefusalIsExpectedFailure(
        RenamedParameterUser.class, "{'password_hash':'p'}", user -> user.passwordHash = "q");
  }

  @Test
  void refusesAChangeOfAFieldWhoseParameterHasAnotherJavaName() throws IOException {
    String stored = "{'secret':'s'}";
    Consumer<RenamedParameterUser> edit = user -> user.secret = "t";
    if (version == JacksonVersion.JACKSON_2) {
      assertRefused(createCodec(RenamedParameterUser.class), stored, edit, "/secret");
    } else {
      assertRefusalIsExpectedFailure(RenamedParameterUser.class, stored, edit);
    }
  }

  static final class UnlinkedFieldUser {
    public String name;
    @JsonIgnore transient String password;
    @JsonIgnore boolean isAdmin;

    @JsonProperty
    public void setPassword(String value) {
      password = value;
    }

    @JsonProperty
    public void setAdmin(boolean value) {
      isAdmin = value;
    }
  }

  @Test
  void refusesAChangeOfATransientIgnoredField() throws IOException {
    assertRefusalIsExpectedFailure(
        UnlinkedFieldUser.class, "{'password':'p'}", user -> user.setPassword("q"));
  }

  @Test
  void refusesAChangeOfAnIgnoredFieldWithAPrefix() throws IOException {
    assertRefusalIsExpectedFailure(
        UnlinkedFieldUser.class, "{'admin':true}", user -> user.setAdmin(false));
  }

  @Test
  void refusesAChangeOfAValueWithoutAGetter() {
    JsonCodec<Credentials> codec = createCodec(Credentials.class);
    Throwable failure =
        catchThrowable(
            () ->
                updateRow(
                    codec, "{'opaque':'old'}", value -> value.opaque = new OpaqueToken("new")));
    ExpectedFailure.assertFails("not to be null", () -> assertThat(failure).isNotNull());
  }

  static final class SaltedUser {
    public String name;
    String password;

    public void setPassword(String value) {
      password = UUID.randomUUID() + value;
    }
  }

  @Test
  void refusalOfASaltingSetterNamesTheRemedy() {
    JsonCodec<SaltedUser> codec = createCodec(SaltedUser.class);
    assertThatThrownBy(() -> updateRow(codec, "{'password':'p'}", user -> user.setPassword("q")))
        .hasMessageContainingAll("member /password,", "deterministic setter", "salt");
  }

  @Test
  void mergesBesideAnUnchangedSaltedMember() {
    JsonCodec<SaltedUser> codec = createCodec(SaltedUser.class);
    Throwable failure =
        catchThrowable(() -> updateRow(codec, "{'password':'p'}", user -> user.name = "b"));
    ExpectedFailure.assertFails("changes member /password,", () -> assertThat(failure).isNull());
  }

  /** Imitates identity hash codes, which order a {@code HashSet} differently in each decoding. */
  static final class HashedItem extends Item {
    static final AtomicInteger NEXT_HASH = new AtomicInteger();

    private final int hash = NEXT_HASH.getAndSet(0);

    @Override
    public int hashCode() {
      return hash;
    }
  }

  static final class Team {
    public String name;
    private Set<HashedItem> items = Set.of();

    public Collection<HashedItem> getItems() {
      return Collections.unmodifiableCollection(items);
    }

    public void setItems(Collection<HashedItem> value) {
      items = new HashSet<>(value);
    }
  }

  @Test
  void mergesBesideACollectionViewOfAHashSet() {
    JsonCodec<Team> codec = createCodec(Team.class);
    String stored = "{'items':[{'name':'x','limit':1},{'name':'x','limit':2}]}";
    HashedItem.NEXT_HASH.set(1); // Reverses the elements in the first decoding only.
    Throwable failure = catchThrowable(() -> updateRow(codec, stored, team -> team.name = "b"));
    ExpectedFailure.assertFails(
        "changes member /items/0/limit,", () -> assertThat(failure).isNull());
  }

  static final class TracedItem {
    public String name;

    @JsonProperty(access = WRITE_ONLY)
    public UUID traceId = UUID.randomUUID();
  }

  @Test
  void varyingInitialValueIsNoChange() {
    JsonCodec<TracedItem> codec = createCodec(TracedItem.class);
    Throwable failure =
        catchThrowable(() -> updateRow(codec, "{'name':'a'}", item -> item.name = "b"));
    ExpectedFailure.assertFails("changes member /traceId", () -> assertThat(failure).isNull());
  }

  static final class Account {
    public String name;
    private String address;

    public void setEmail(String email) {
      address = email;
    }
  }

  @Test
  void refusesAChangeOfAMemberWhoseFieldHasAnUnrelatedName() {
    JsonCodec<Account> codec = createCodec(Account.class);
    Throwable failure =
        catchThrowable(
            () ->
                updateRow(
                    codec,
                    "{'name':'a','email':'x'}",
                    account -> account.setEmail(account.address + "y")));
    ExpectedFailure.assertFails("not to be null", () -> assertThat(failure).isNotNull());
  }

  static class DetachedOwner {
    public String getName() {
      throw new IllegalStateException("the owner is not loaded");
    }
  }

  static final class OwnedItem extends Item {
    @JsonProperty(access = WRITE_ONLY)
    public DetachedOwner owner = new DetachedOwner();
  }

  @Test
  void refusesAChangeBesideAMemberThatCannotBeEncoded() {
    JsonCodec<OwnedItem> codec = createCodec(OwnedItem.class);
    Throwable failure =
        catchThrowable(() -> updateRow(codec, "{'name':'a'}", item -> item.limit = 1));
    ExpectedFailure.assertFails("not to be null", () -> assertThat(failure).isNotNull());
  }

  private <T> JsonCodec<T> createCodec(Class<T> type) {
    return TestCodecs.createCodec(version, type);
  }

  private <T> void assertRefusalIsExpectedFailure(Class<T> type, String stored, Consumer<T> edit)
      throws IOException {
    JsonCodec<T> codec = createCodec(type);
    T value = readRow(codec, stored);
    edit.accept(value);
    Throwable failure = catchThrowable(() -> mergeRow(codec, stored, value));
    ExpectedFailure.assertFails("not to be null", () -> assertThat(failure).isNotNull());
  }

  private static <T> void assertRefused(
      JsonCodec<T> codec, String stored, Consumer<T> edit, String pointer) {
    assertThatThrownBy(() -> updateRow(codec, stored, edit))
        .hasMessageContaining("changes member " + pointer + ",");
  }
}
