package io.revmirror.bench.reads;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.revmirror.bench.data.ZipfRanks;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.function.IntSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Inputs and their expected answers, generated before timing, from the seed alone. */
record Queries(
    KeyQuery[] uniformKeys, KeyQuery[] zipfKeys, OwnerQuery[] owners, TypedQuery[] typedKeys) {
  /** The length of each array. The rows of this many queries exceed any processor cache. */
  static final int QUERY_COUNT = 1 << 21;

  private static final Hasher64 HASHER = Hashing.komihash5_0();

  record KeyQuery(byte[] key, long valueHash) {}

  /** A key without the prefix of its table, and the expected owner. */
  record TypedQuery(String key, String ownerName) {}

  record OwnerQuery(String ownerName, int memberCount) {}

  static Queries generateQueries(DeviceRows rows, long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    int rowCount = rows.getRowCount();
    long[] valueHashes = new long[rowCount];
    Arrays.parallelSetAll(valueHashes, row -> hashBytes(rows.createValue(row)));
    return new Queries(
        sampleKeys(rows, valueHashes, () -> random.nextInt(rowCount)),
        sampleKeys(rows, valueHashes, new ZipfRanks(random, rowCount, 1)::sampleRank),
        sampleOwners(rows, random),
        random
            .ints(QUERY_COUNT, 0, rowCount)
            .mapToObj(row -> createTypedQuery(rows, row))
            .toArray(TypedQuery[]::new));
  }

  private static TypedQuery createTypedQuery(DeviceRows rows, int row) {
    String key = new String(rows.createKey(row), UTF_8);
    return new TypedQuery(
        key.substring(DeviceRows.TYPE.getKeyPrefix().length()),
        rows.getOwnerName(rows.getOwner(row)));
  }

  /** Returns 0 for null, which stands for an absent row. */
  static long hashBytes(byte @Nullable [] bytes) {
    return bytes == null ? 0 : HASHER.hashBytesToLong(bytes);
  }

  private static KeyQuery[] sampleKeys(DeviceRows rows, long[] valueHashes, IntSupplier sampler) {
    return IntStream.generate(sampler)
        .limit(QUERY_COUNT)
        .mapToObj(row -> new KeyQuery(rows.createKey(row), valueHashes[row]))
        .toArray(KeyQuery[]::new);
  }

  /** Samples uniformly among the owners that have rows. */
  private static OwnerQuery[] sampleOwners(DeviceRows rows, SplittableRandom random) {
    int[] memberCounts = new int[rows.getRowCount()];
    for (int row = 0; row < rows.getRowCount(); row++) {
      memberCounts[rows.getOwner(row)]++;
    }
    int[] owners =
        IntStream.range(0, memberCounts.length).filter(owner -> memberCounts[owner] > 0).toArray();
    return random
        .ints(QUERY_COUNT, 0, owners.length)
        .map(index -> owners[index])
        .mapToObj(owner -> new OwnerQuery(rows.getOwnerName(owner), memberCounts[owner]))
        .toArray(OwnerQuery[]::new);
  }
}
