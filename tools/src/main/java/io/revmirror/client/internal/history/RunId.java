package io.revmirror.client.internal.history;

import io.revmirror.engine.codec.ByteReader;
import io.revmirror.engine.codec.ByteWriter;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Identifies one run of a backup. It is in the name of each file that the run writes, so no run can
 * replace a file of another.
 *
 * @param backupId random, and shared by all runs that continue each other
 * @param number one more than that of the run that this one continues
 * @param nonce random, because several runs can continue copies of one run
 */
public record RunId(long backupId, long number, int nonce) {
  /** Stands for all runs of the catalog formats 1 and 2, whose file names have no id. */
  static final RunId LEGACY = new RunId(0, 1, 0);

  private static final Pattern ID_IN_NAME =
      Pattern.compile("[.]([0-9a-f]{16})-([0-9]{1,18})-([0-9a-f]{8})([.]|$)");

  static RunId createFirst() {
    SecureRandom random = new SecureRandom();
    return new RunId(random.nextLong(), 1, random.nextInt());
  }

  /** Returns the id in {@code fileName}, if it has one. */
  static Optional<RunId> findInName(String fileName) {
    Matcher matcher = ID_IN_NAME.matcher(fileName);
    return matcher.find()
        ? Optional.of(
            new RunId(
                HexFormat.fromHexDigitsToLong(matcher.group(1)),
                Long.parseLong(matcher.group(2)),
                HexFormat.fromHexDigits(matcher.group(3))))
        : Optional.empty();
  }

  static RunId readFrom(ByteReader reader) {
    return new RunId(reader.readLong(), reader.readVarLong(), reader.readInt());
  }

  void writeTo(ByteWriter writer) {
    writer.writeLong(backupId).writeVarLong(number).writeInt(nonce);
  }

  RunId createNext() {
    RunId random = createFirst();
    return new RunId(isLegacy() ? random.backupId : backupId, number + 1, random.nonce);
  }

  boolean isLegacy() {
    return equals(LEGACY);
  }

  /** Returns whether this is a later run of the backup of {@code other}, as far as ids tell. */
  boolean mayFollow(RunId other) {
    return number > other.number && (other.isLegacy() || backupId == other.backupId);
  }

  /** Returns {@code prefix} with this id. */
  String formatName(String prefix) {
    return isLegacy()
        ? prefix
        : String.format(Locale.ROOT, "%s.%016x-%d-%08x", prefix, backupId, number, nonce);
  }

  String formatDataFileName(long revision, String extension) {
    return formatName(String.format(Locale.ROOT, "%019d", revision)) + extension;
  }
}
