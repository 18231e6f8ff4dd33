package io.revmirror.bench.data;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.util.Arrays;
import java.util.HexFormat;
import java.util.random.RandomGenerator;

/**
 * Maps the row ids and index entry ids of one table to keys, values and entry names.
 *
 * <p>Ids are dense and unique across tables, so the checker's model is a set of arrays. Every
 * record has two row ids: the even one is loaded and the odd one is spare, for inserts. Keys look
 * like random 48-bit identifiers but sort in row id order. Entry ids are in descending order of
 * expected size, followed by a tenth as many entries that start empty.
 */
public final class TableLayout {
  private static final int KEY_DIGITS = 12;
  private static final byte[] HEX_DIGITS = "0123456789abcdef".getBytes(US_ASCII);

  /** A prime above any record count, so multiplication by it permutes the records. */
  private static final long RANK_MULTIPLIER = 2_654_435_761L;

  /** Multiplicative inverses modulo 2^32, which scatter entry names reversibly. */
  private static final int ENTRY_MULTIPLIER = 0x9E3779B9;

  private static final int ENTRY_MULTIPLIER_INVERSE = 0x144CBC89;

  private final RecordType type;
  private final long seed;
  private final int recordCount;
  private final int firstRowId;
  private final int firstEntryId;
  private final int populatedEntryCount;
  private final double sizeExponent;
  private final long keyStride;
  private final byte[] keyPrefix;
  private final byte[] entryNamePrefix;

  TableLayout(RecordType type, long seed, int recordCount, int firstRowId, int firstEntryId) {
    this.type = type;
    this.seed = seed;
    this.recordCount = recordCount;
    this.firstRowId = firstRowId;
    this.firstEntryId = firstEntryId;
    populatedEntryCount = Math.max(2, recordCount / type.meanEntrySize);
    // The r largest of n entries hold the share (r / n) ^ sizeExponent of the rows.
    sizeExponent = Math.min(1, -Math.log(type.largestEntryShare) / Math.log(populatedEntryCount));
    keyStride = (1L << (4 * KEY_DIGITS)) / (2L * recordCount + 1);
    keyPrefix = type.getKeyPrefix().getBytes(US_ASCII);
    entryNamePrefix = type.entryNamePrefix.getBytes(US_ASCII);
  }

  public RecordType getType() {
    return type;
  }

  public int getRecordCount() {
    return recordCount;
  }

  public int getFirstRowId() {
    return firstRowId;
  }

  /** Returns the exclusive upper bound of this table's row ids. */
  public int getEndRowId() {
    return firstRowId + 2 * recordCount;
  }

  /** Returns the id of the entry with the most members. */
  public int getLargestEntryId() {
    return firstEntryId;
  }

  public int getEndEntryId() {
    return firstEntryId + populatedEntryCount + Math.ceilDiv(populatedEntryCount, 10);
  }

  /** Returns the loaded row with the zero-based popularity {@code rank}. */
  public int getRowIdByRank(int rank) {
    return firstRowId + 2 * (int) ((rank + 1) * RANK_MULTIPLIER % recordCount);
  }

  /** Returns a uniformly chosen loaded row; the id after it is spare. */
  public int sampleLoadedRowId(RandomGenerator random) {
    return firstRowId + 2 * random.nextInt(recordCount);
  }

  /** Returns a uniformly chosen entry among those that start empty. */
  public int sampleEmptyEntryId(RandomGenerator random) {
    return random.nextInt(firstEntryId + populatedEntryCount, getEndEntryId());
  }

  /** Returns a uniformly chosen entry among those that receive loaded rows. */
  public int samplePopulatedEntryId(RandomGenerator random) {
    return firstEntryId + random.nextInt(populatedEntryCount);
  }

  /** Returns an entry chosen in proportion to its expected size. */
  public int sampleEntryIdBySize(RandomGenerator random) {
    return getEntryIdAtQuantile(random.nextDouble());
  }

  /** Returns the expected share of this table's loaded rows in {@code entryId}. */
  public double getEntryShare(int entryId) {
    double rank = entryId - firstEntryId;
    return Math.pow((rank + 1) / populatedEntryCount, sizeExponent)
        - Math.pow(rank / populatedEntryCount, sizeExponent);
  }

  /** Returns the entry that {@code rowId} is loaded into. */
  public int getInitialEntryId(int rowId) {
    return getEntryIdAtQuantile((Mixer.deriveSeed(seed + 1, rowId) >>> 11) * 0x1p-53);
  }

  private int getEntryIdAtQuantile(double quantile) {
    return firstEntryId + (int) (populatedEntryCount * Math.pow(quantile, 1 / sizeExponent));
  }

  /** Returns the key of {@code rowId}; for {@link #getEndRowId} a key above all of this table's. */
  public byte[] createKey(int rowId) {
    long identifier =
        (rowId - firstRowId) * keyStride
            + Math.unsignedMultiplyHigh(Mixer.deriveSeed(seed, rowId), keyStride);
    return appendHexDigits(keyPrefix, identifier, KEY_DIGITS);
  }

  /** Uses a table, because {@code HexFormat} has an unpredictable branch for each digit. */
  private static byte[] appendHexDigits(byte[] prefix, long number, int digitCount) {
    byte[] text = Arrays.copyOf(prefix, prefix.length + digitCount);
    for (int digit = 0; digit < digitCount; digit++) {
      text[text.length - 1 - digit] = HEX_DIGITS[(int) (number >>> (4 * digit)) & 0xF];
    }
    return text;
  }

  /** The inverse of {@link #createKey}. */
  public int parseRowId(byte[] key) {
    String digits = new String(key, keyPrefix.length, KEY_DIGITS, US_ASCII);
    return firstRowId + (int) (HexFormat.fromHexDigitsToLong(digits) / keyStride);
  }

  /** Returns the value of the indexed field for members of {@code entryId}. */
  public String getEntryName(int entryId) {
    int identifier = entryId * ENTRY_MULTIPLIER;
    return new String(
        appendHexDigits(entryNamePrefix, identifier, RecordType.ENTRY_DIGITS), US_ASCII);
  }

  /** Returns the entry named in a {@code value} from {@link #createValue}. */
  public int parseEntryId(byte[] value) {
    String digits = type.parseEntryName(value).substring(type.entryNamePrefix.length());
    return HexFormat.fromHexDigits(digits) * ENTRY_MULTIPLIER_INVERSE;
  }

  /** Returns a JSON value in {@code entryId} whose other fields derive from {@code valueSeed}. */
  public byte[] createValue(int entryId, long valueSeed) {
    return ValueGenerator.createValue(type, getEntryName(entryId), valueSeed);
  }

  /** Returns the value that {@code rowId} is loaded with. */
  public byte[] createInitialValue(int rowId) {
    return createValue(getInitialEntryId(rowId), Mixer.deriveSeed(seed + 2, rowId));
  }
}
