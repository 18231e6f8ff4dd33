package io.revmirror.systemtests.client;

import static io.revmirror.systemtests.client.ClientFixture.TEXT;
import static org.assertj.core.api.Assertions.assertThat;

import io.revmirror.client.Client;
import io.revmirror.client.Cursor;
import io.revmirror.client.Index;
import io.revmirror.client.Page;
import io.revmirror.client.Query;
import io.revmirror.client.Snapshot;
import io.revmirror.client.Table;
import io.revmirror.client.Transaction;
import io.revmirror.client.View;
import io.revmirror.engine.model.FieldType;
import io.revmirror.engine.model.IndexField;
import io.revmirror.engine.model.IndexSpec;
import io.revmirror.systemtests.client.ClientFixture.ClientKind;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Compares random queries, interleaved with a transaction's own writes, with a plain map. */
class QueryModelTest {
  record Item(List<String> tags, Long rank) {}

  private record Member(String tag, Long rank, String key, Item item) {
    boolean hasRankUnder(String expectedTag) {
      return tag.equals(expectedTag) && rank != null;
    }
  }

  private static final Table<Item> ITEMS = Table.ofJson("items/", Item.class);
  private static final Index<Item> BY_TAG = ITEMS.getIndex("by_tag_and_rank");
  private static final IndexSpec SPEC =
      IndexSpec.of(
          BY_TAG.getName(),
          "items/",
          IndexField.ofJson("/tags"),
          IndexField.ofJson("/rank", FieldType.INTEGER));
  private static final Comparator<Member> MEMBER_ORDER =
      Comparator.comparing(Member::tag)
          .thenComparing(Member::rank, Comparator.nullsLast(Long::compare))
          .thenComparing(Member::key);
  private static final int FIRST_INDEX_CASE = 2;
  private static final List<String> TAGS = List.of("", "a", "a\0", "ab");
  private static final List<Long> SPECIAL_RANKS =
      Arrays.asList(null, null, Long.MIN_VALUE, Long.MAX_VALUE);

  @ParameterizedTest
  @EnumSource
  void queriesMatchModel(ClientKind kind, @TempDir Path directory) throws IOException {
    try (ClientFixture fixture = new ClientFixture(directory, 1)) {
      fixture.createIndex(SPEC);
      Client client = fixture.connectClient(kind);
      client.put(TEXT, "items0", "outside the table");
      Map<String, Item> model = new TreeMap<>();
      for (int seed = 0; seed < 40; seed++) {
        Random random = new Random(seed);
        String description = "seed " + seed;
        client.write(
            transaction -> {
              for (int step = 0; step < 8; step++) {
                writeRandomRow(transaction, model, random);
                checkRandomQuery(transaction, model, random, description);
              }
            });
        try (Snapshot snapshot = client.pinSnapshot()) {
          checkRandomQuery(snapshot, model, random, description);
        }
      }
    }
  }

  @ParameterizedTest
  @EnumSource
  void conflictsMatchModel(ClientKind kind, @TempDir Path directory) throws IOException {
    try (ClientFixture fixture = new ClientFixture(directory, 1)) {
      fixture.createIndex(SPEC);
      Client client = fixture.connectClient(kind);
      Map<String, Item> model = new TreeMap<>();
      Random random = new Random(0);
      client.write(
          transaction -> {
            for (int index = 0; index < 32; index++) {
              transaction.put(
                  ClientFixture.DEVICES, "d" + index, new ClientFixture.Device("acme", 0));
              writeRandomRow(transaction, model, random);
            }
          });
      assertThat(IntStream.range(0, 150).filter(seed -> checkConflict(client, model, seed)).count())
          .as("conflicts")
          .isBetween(20L, 130L);
    }
  }

  @ParameterizedTest
  @EnumSource
  void forEachPassesTheRowsOfItsStartWhileItsActionWritesAndQueries(
      ClientKind kind, @TempDir Path directory) throws IOException {
    try (ClientFixture fixture = new ClientFixture(directory, 1)) {
      fixture.createIndex(SPEC);
      // Increments of the rank stay deferred until a query of this index returns their rows.
      fixture.createIndex(IndexSpec.of("by_tag", "items/", IndexField.ofJson("/tags")));
      Client client = fixture.connectClient(kind);
      Map<String, Item> model = new TreeMap<>();
      Random random = new Random(0);
      for (int round = 0; round < 100; round++) {
        String description = "round " + round;
        client.write(transaction -> checkForEach(transaction, model, random, description));
      }
    }
  }

  private static void checkForEach(
      Transaction transaction, Map<String, Item> model, Random random, String description) {
    for (int writeCount = random.nextInt(6); writeCount > 0; writeCount--) {
      writeRandomRow(transaction, model, random);
    }
    boolean usesIndex = random.nextBoolean();
    boolean reverse = random.nextBoolean();
    int limit = random.nextInt(1, 30);
    Query<Item> ascending = usesIndex ? ITEMS.getIndex("by_tag").select("a") : ITEMS.selectAll();
    Query<Item> query = (reverse ? ascending.reverse() : ascending).limit(limit);
    Supplier<List<Map.Entry<String, Item>>> modelQuery =
        () ->
            (reverse ? new TreeMap<>(model).descendingMap() : new TreeMap<>(model))
                .entrySet().stream()
                    .filter(entry -> !usesIndex || entry.getValue().tags().contains("a"))
                    .limit(limit)
                    .toList();
    var expected = modelQuery.get();
    List<Map.Entry<String, Item>> actual = new ArrayList<>();
    transaction.forEach(
        query,
        row -> {
          actual.add(Map.entry(row.key(), row.value()));
          Arrays.fill(row.rawKey(), (byte) 0);
          writeRandomRow(transaction, model, random);
          if (random.nextBoolean()) {
            assertThat(transaction.find(query))
                .as(description)
                .map(nested -> Map.entry(nested.key(), nested.value()))
                .isEqualTo(modelQuery.get());
          }
        });
    assertThat(actual).as(description).isEqualTo(expected);
    checkRandomQuery(transaction, model, random, description);
  }

  @ParameterizedTest
  @EnumSource
  void forEachValidatesTheRowsThatItsActionOverwrites(ClientKind kind, @TempDir Path directory)
      throws IOException {
    try (ClientFixture fixture = new ClientFixture(directory, 1)) {
      Client client = fixture.connectClient(kind);
      // Above 32 rows, the read set holds ranges instead of keys.
      client.write(
          transaction ->
              IntStream.range(0, 40)
                  .forEach(
                      index ->
                          transaction.put(
                              ClientFixture.DEVICES,
                              "d" + index,
                              new ClientFixture.Device("acme", 0))));
      AtomicBoolean isFirstAttempt = new AtomicBoolean(true);

      var result =
          client.write(
              transaction -> {
                transaction.put(TEXT, "other", "");
                transaction.forEach(
                    ClientFixture.BY_OWNER.select("acme"),
                    row -> {
                      transaction.delete(row.rawKey());
                      assertThat(transaction.findKeys(ClientFixture.BY_OWNER, "acme"))
                          .doesNotContain(row.key());
                    });
                if (isFirstAttempt.getAndSet(false)) {
                  CompletableFuture.runAsync(
                          () ->
                              client.put(
                                  ClientFixture.DEVICES, "d7", new ClientFixture.Device("acme", 0)))
                      .join();
                }
              });

      assertThat(result.attemptCount()).isEqualTo(2);
    }
  }

  /** Changes rows between an index query and its commit, and returns whether that conflicts. */
  private static boolean checkConflict(Client client, Map<String, Item> model, int seed) {
    Random random = new Random(new SplittableRandom(seed).nextLong());
    long querySeed = random.nextLong();
    boolean reverse = random.nextBoolean();
    boolean keysOnly = random.nextInt(4) == 0;
    int limit = random.nextInt(1, 20);
    Comparator<Member> order = reverse ? MEMBER_ORDER.reversed() : MEMBER_ORDER;
    Query<Item> ascending =
        chooseQuery(model, new Random(querySeed), FIRST_INDEX_CASE).getKey().limit(limit);
    Query<Item> query = reverse ? ascending.reverse() : ascending;
    Supplier<Stream<Member>> members =
        () -> chooseQuery(model, new Random(querySeed), FIRST_INDEX_CASE).getValue().sorted(order);
    List<String> deletedKeys = model.keySet().stream().filter(_ -> random.nextInt(4) == 0).toList();
    List<Member> returned =
        members.get().filter(member -> !deletedKeys.contains(member.key())).limit(limit).toList();
    Supplier<List<Member>> consumedPositions =
        () ->
            members
                .get()
                .filter(
                    member ->
                        returned.size() < limit || order.compare(member, returned.getLast()) <= 0)
                .map(member -> new Member(member.tag(), member.rank(), member.key(), null))
                .toList();
    List<Member> positionsBefore = consumedPositions.get();
    String rewrittenKey = List.copyOf(model.keySet()).get(random.nextInt(model.size()));
    List<String> changedKeys = new ArrayList<>();
    Consumer<Transaction> concurrentBody =
        transaction -> {
          transaction.put(ITEMS, rewrittenKey, model.get(rewrittenKey));
          changedKeys.addAll(List.of(rewrittenKey, writeRandomRow(transaction, model, random)));
        };

    var result =
        client.write(
            transaction -> {
              // After this many rows, the read set holds ranges instead of keys.
              assertThat(transaction.find(ClientFixture.BY_OWNER, "acme")).hasSize(32);
              deletedKeys.forEach(key -> transaction.delete(ITEMS, key));
              List<?> rows = keysOnly ? transaction.findKeys(query) : transaction.find(query);
              if (changedKeys.isEmpty()) {
                assertThat(rows).hasSameSizeAs(returned);
                CompletableFuture.runAsync(() -> client.write(concurrentBody)).join();
              }
              model.forEach((key, item) -> transaction.replace(ITEMS, key, item));
            });

    boolean hasConflict =
        !positionsBefore.equals(consumedPositions.get())
            || (!keysOnly && returned.stream().map(Member::key).anyMatch(changedKeys::contains));
    assertThat(result.attemptCount()).as("seed %d", seed).isEqualTo(hasConflict ? 2 : 1);
    return hasConflict;
  }

  /** Returns the written key. */
  private static String writeRandomRow(
      Transaction transaction, Map<String, Item> model, Random random) {
    String key = "k" + random.nextInt(25);
    int choice = random.nextInt(5);
    if (choice == 0) {
      transaction.delete(ITEMS, key);
      model.remove(key);
    } else if (choice == 1 && model.containsKey(key)) {
      long rank = Objects.requireNonNullElse(model.get(key).rank(), 0L);
      long delta = rank == Long.MIN_VALUE ? 1 : -1;
      transaction.increment(ITEMS, key, "/rank", delta);
      model.compute(key, (_, item) -> new Item(item.tags(), rank + delta));
    } else {
      Long rank =
          random.nextBoolean()
              ? SPECIAL_RANKS.get(random.nextInt(SPECIAL_RANKS.size()))
              : Long.valueOf(random.nextInt(-3, 4));
      Item item = new Item(TAGS.stream().filter(_ -> random.nextBoolean()).toList(), rank);
      transaction.put(ITEMS, key, item);
      model.put(key, item);
    }
    return key;
  }

  /**
   * Returns a query with its result in ascending order. The query depends on {@code random} alone.
   */
  private static Map.Entry<Query<Item>, Stream<Member>> chooseQuery(
      Map<String, Item> model, Random random, int firstCase) {
    String tag = TAGS.get(random.nextInt(TAGS.size()));
    long low = random.nextInt(-4, 2);
    long high = random.nextInt(-1, 5);
    Stream<Member> rows =
        model.entrySet().stream().map(row -> new Member("", 0L, row.getKey(), row.getValue()));
    Stream<Member> members =
        model.entrySet().stream()
            .flatMap(
                row ->
                    row.getValue().tags().stream()
                        .map(
                            rowTag ->
                                new Member(
                                    rowTag, row.getValue().rank(), row.getKey(), row.getValue())))
            .sorted(MEMBER_ORDER);
    return switch (firstCase + random.nextInt(10 - firstCase)) {
      case 0 -> Map.entry(ITEMS.selectPrefix("k1"), rows.filter(row -> row.key().startsWith("k1")));
      case 1 ->
          Map.entry(
              ITEMS.selectAll().greaterThan("k2"),
              rows.filter(row -> row.key().compareTo("k2") > 0));
      case 2 -> Map.entry(BY_TAG.select(), members);
      case 3 ->
          Map.entry(
              BY_TAG.select().atMost(tag), members.filter(row -> row.tag().compareTo(tag) <= 0));
      case 4 ->
          Map.entry(
              BY_TAG.select(tag).atLeast(low).lessThan(high),
              members.filter(
                  row -> row.hasRankUnder(tag) && row.rank() >= low && row.rank() < high));
      case 5 -> Map.entry(BY_TAG.select(tag), members.filter(row -> row.tag().equals(tag)));
      case 6 ->
          Map.entry(
              BY_TAG.select(tag).atLeast(low),
              members.filter(row -> row.hasRankUnder(tag) && row.rank() >= low));
      case 7 ->
          Map.entry(
              BY_TAG.select(tag).atMost(Long.MAX_VALUE),
              members.filter(row -> row.hasRankUnder(tag)));
      case 8 ->
          Map.entry(
              BY_TAG.select(tag, Long.MAX_VALUE),
              members.filter(row -> row.hasRankUnder(tag) && row.rank() == Long.MAX_VALUE));
      default ->
          Map.entry(
              BY_TAG.select(tag).greaterThan(low).atMost(high),
              members.filter(
                  row -> row.hasRankUnder(tag) && row.rank() > low && row.rank() <= high));
    };
  }

  private static void checkRandomQuery(
      View view, Map<String, Item> model, Random random, String description) {
    var testCase = chooseQuery(model, random, 0);
    boolean reverse = random.nextBoolean();
    Query<Item> query = reverse ? testCase.getKey().reverse() : testCase.getKey();
    List<Map.Entry<String, Item>> expected =
        testCase.getValue().map(row -> Map.entry(row.key(), row.item())).toList();

    assertThat(view.count(query)).as(description).isEqualTo(expected.size());
    assertThat(view.findKeys(query))
        .as(description)
        .isEqualTo(
            (reverse ? expected.reversed() : expected).stream().map(Map.Entry::getKey).toList());
    assertThat(readAllPages(view, query.limit(random.nextInt(1, 12))))
        .as(description)
        .isEqualTo(reverse ? expected.reversed() : expected);
  }

  private static List<Map.Entry<String, Item>> readAllPages(View view, Query<Item> query) {
    List<Map.Entry<String, Item>> rows = new ArrayList<>();
    Optional<Query<Item>> next = Optional.of(query);
    while (next.isPresent()) {
      Page<Item> page = view.findPage(next.get());
      page.rows().forEach(row -> rows.add(Map.entry(row.key(), row.value())));
      next = page.nextCursor().map(cursor -> query.after(Cursor.parse(cursor.toString())));
    }
    return rows;
  }
}
