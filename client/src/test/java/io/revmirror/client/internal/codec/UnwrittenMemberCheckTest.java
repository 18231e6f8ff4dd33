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
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.JsonUnwrapped;
import io.revmirror.engine.ExpectedFailure;
import java.io.IOException;
import java.lang.ref.Reference;
import java.lang.ref.WeakReference;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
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
    public UUID token = UUID.randomUUID();

    @JsonProperty(access = WRITE_ONLY)
    @JsonAlias("created")
    public long createdMillis = System.currentTimeMillis();

    @JsonProperty(access = WRITE_ONLY)
    public long deadlineSeconds = System.currentTimeMillis() / 1000 + 3600;

    @JsonProperty(access = WRITE_ONLY)
    public boolean sampled = ThreadLocalRandom.current().nextBoolean();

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
  void refusesAnAssignmentOfTheCurrentTime() {
    assertRefused(
        createCodec(Item.class),
        "{'name':'a'}",
        item -> {
          long initialMillis = item.createdMillis;
          while (item.createdMillis == initialMillis) {
            item.createdMillis = System.currentTimeMillis();
          }
        },
        "/createdMillis");
  }

  @Test
  void mergesIfOnlySomeElementsStoreAVaryingMember() throws IOException {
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
  void newObjectMayHaveGeneratedValuesButNoChangedConstant() throws IOException {
    JsonCodec<Order> codec = createCodec(Order.class);
    Item item = new Item();
    // The state of an item that was constructed a minute ago.
    item.createdMillis -= 60_000;
    item.deadlineSeconds -= 60;
    assertThat(updateRow(codec, "{'items':[]}", order -> order.items.add(item)))
        .isEqualTo("{'items':[{'name':'new'}]}");
    item.limit = 0;
    assertRefused(codec, "{'items':[]}", order -> order.items.add(item), "/items/0/limit");
  }

  @Test
  void refusesAnAssignmentToAVaryingMemberOfANewObject() {
    Item item = new Item();
    item.token = new UUID(1, 2);
    Throwable failure =
        catchThrowable(() -> mergeRow(createCodec(Item.class), "{'name':'a'}", item));
    ExpectedFailure.assertFails("not to be null", () -> assertThat(failure).isNotNull());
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
  void initialValueDerivedFromAChangedMemberIsNoChange() throws IOException {
    JsonCodec<Page> codec = createCodec(Page.class);
    assertThat(updateRow(codec, "{'title':'a'}", page -> page.title = "b"))
        .isEqualTo("{'title':'b'}");
    assertRefused(codec, "{'title':'a'}", page -> page.slug = "b", "/slug");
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
    assertThat(updateRow(codec, "{'name':'a'}", job -> job.name = "b")).isEqualTo("{'name':'b'}");
    assertRefused(codec, "{'name':'a'}", job -> job.timer.startNanos--, "/timer/startNanos");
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

  @Test
  @Timeout(60)
  void snapshotDoesNotRetainTheDecodedValue() throws Exception {
    JsonCodec<Item> codec = createCodec(Item.class);
    WeakReference<Item> reference = new WeakReference<>(readRow(codec, "{}"));
    try {
      while (!reference.refersTo(null)) {
        System.gc();
        Thread.sleep(1);
      }
    } finally {
      Reference.reachabilityFence(codec);
    }
  }

  private <T> JsonCodec<T> createCodec(Class<T> type) {
    return TestCodecs.createCodec(version, type);
  }

  private static <T> void assertRefused(
      JsonCodec<T> codec, String stored, Consumer<T> edit, String pointer) {
    assertThatThrownBy(() -> updateRow(codec, stored, edit))
        .hasMessageContaining("changes member " + pointer + ",");
  }
}
