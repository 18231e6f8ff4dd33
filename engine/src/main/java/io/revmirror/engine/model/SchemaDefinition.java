package io.revmirror.engine.model;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.revmirror.engine.codec.ByteReader;
import io.revmirror.engine.codec.ByteWriter;
import io.revmirror.engine.codec.MalformedDataException;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The JSON Schema of a key prefix, as replicated state. It has a document, a check, or both.
 *
 * <p>Libraries of 0.6.0 must go on decoding its entry, and must find it unchanged when a program
 * declares the schema in force. The rules are therefore stored as padding of a varint, and the
 * progress of a recheck in a second entry, whose prefix is no UTF-8 string.
 *
 * @param document the schema in force: every row under {@code prefix} satisfies it, unless there is
 *     a {@code recheck}
 * @param check the running or failed check of a document that is to replace {@code document}
 * @param hasLegacyRules whether patterns and formats have the meaning that 0.6.0 gave them. The
 *     leader ends that once every member has run 0.7.0.
 * @param recheck the running or failed check of {@code document} for the rows that were saved under
 *     the legacy rules. Writes must satisfy {@code document} whatever its result.
 */
public record SchemaDefinition(
    byte[] prefix,
    Optional<String> document,
    Optional<Check> check,
    boolean hasLegacyRules,
    Optional<Check> recheck) {
  public static final int MAX_DOCUMENT_BYTES = 64 << 10;
  public static final int MAX_SCHEMA_COUNT = 256;

  /** A check fails as soon as it has found this many invalid rows. */
  public static final int MAX_VIOLATION_COUNT = 100;

  private static final byte RECHECK_SUFFIX = (byte) 0xff;

  // The counts of redundant bytes in the varint that starts a payload.
  private static final int LEGACY_PADDING = 0;
  private static final int CURRENT_PADDING = 1;
  private static final int RECHECK_PADDING = 2;

  /**
   * A pass over the existing rows. While it runs, writes must satisfy its document too.
   *
   * @param id distinguishes it from earlier checks of the same prefix
   * @param cursor the smallest key that it has not checked
   * @param violations a message for each invalid row, which names the key, the member and the rule
   */
  public record Check(
      long id,
      String document,
      boolean hasFailed,
      byte[] cursor,
      long checkedRowCount,
      List<String> violations) {
    public Check {
      violations = List.copyOf(violations);
    }

    /** Returns the check of {@code prefix} before its first row. */
    public static Check ofStart(long id, String document, byte[] prefix) {
      return new Check(id, document, false, prefix, 0, List.of());
    }

    private Check withDocument(String newDocument) {
      return new Check(id, newDocument, hasFailed, cursor, checkedRowCount, violations);
    }

    private static Check readFrom(ByteReader reader, boolean hasFailed) {
      return new Check(
          reader.readVarLong(),
          reader.readString(),
          hasFailed,
          reader.readBytes(),
          reader.readVarLong(),
          reader.readList(ByteReader::readString));
    }

    private void writeTo(ByteWriter writer) {
      writer.writeVarLong(id).writeString(document).writeBytes(cursor);
      writer.writeVarLong(checkedRowCount);
      writer.writeList(violations, (message, output) -> output.writeString(message));
    }
  }

  /** Returns the definition in which {@code document} is in force and no check remains. */
  public static SchemaDefinition ofDocument(
      byte[] prefix, String document, boolean hasLegacyRules) {
    return new SchemaDefinition(
        prefix, Optional.of(document), Optional.empty(), hasLegacyRules, Optional.empty());
  }

  /** Inverts {@link #toEntry}. A recheck of the result is at its start. */
  public static SchemaDefinition fromEntry(PrefixEntry entry) {
    byte[] prefix = entry.prefix().clone();
    ByteReader reader = new ByteReader(entry.payload());
    int length = reader.readVarInt();
    int padding = reader.getPosition() - new ByteWriter().writeVarInt(length).getSize();
    if (padding > RECHECK_PADDING) {
      throw new MalformedDataException("the length of a schema has " + padding + " padding bytes");
    }
    Optional<String> document =
        Optional.of(new String(entry.payload(), reader.skipBytes(length), length, UTF_8))
            .filter(text -> !text.isEmpty());
    Optional<Check> check =
        entry.status() == PrefixEntry.Status.READY
            ? Optional.empty()
            : Optional.of(Check.readFrom(reader, entry.status() == PrefixEntry.Status.FAILED));
    reader.requireEnd();
    Optional<Check> recheck =
        document
            .filter(_ -> padding == RECHECK_PADDING)
            .map(text -> Check.ofStart(0, text, prefix));
    return new SchemaDefinition(prefix, document, check, padding == LEGACY_PADDING, recheck);
  }

  /** Returns the schema of exactly {@code prefix}. */
  public static @Nullable SchemaDefinition findDefinition(PrefixCatalog catalog, byte[] prefix) {
    PrefixEntry entry = catalog.findEntry(PrefixEntry.Kind.SCHEMA, prefix);
    return entry == null ? null : fromEntry(entry).withRecheckProgress(catalog);
  }

  /** Returns the schemas of {@code catalog}, in ascending order of prefix. */
  public static List<SchemaDefinition> listDefinitions(PrefixCatalog catalog) {
    return listSchemaEntries(catalog).stream()
        .map(entry -> fromEntry(entry).withRecheckProgress(catalog))
        .toList();
  }

  /** Returns one entry for each schema of {@code catalog}. */
  public static List<PrefixEntry> listSchemaEntries(PrefixCatalog catalog) {
    return catalog.listEntries(PrefixEntry.Kind.SCHEMA).stream()
        .filter(entry -> !isRecheckPrefix(entry.prefix()))
        .toList();
  }

  /** Returns the entries with the progress of a recheck, also those whose recheck has ended. */
  public static List<PrefixEntry> listRecheckEntries(PrefixCatalog catalog) {
    return catalog.listEntries(PrefixEntry.Kind.SCHEMA).stream()
        .filter(entry -> isRecheckPrefix(entry.prefix()))
        .toList();
  }

  public static boolean isRecheckPrefix(byte[] prefix) {
    return prefix.length > 0 && prefix[prefix.length - 1] == RECHECK_SUFFIX;
  }

  /** Returns the prefix of the entry with the recheck's progress. Dropping it restarts that. */
  public byte[] getRecheckPrefix() {
    byte[] recheckPrefix = Arrays.copyOf(prefix, prefix.length + 1);
    recheckPrefix[prefix.length] = RECHECK_SUFFIX;
    return recheckPrefix;
  }

  /** Returns {@code check} unless it has failed. */
  public Optional<Check> getRunningCheck() {
    return check.filter(candidate -> !candidate.hasFailed());
  }

  /** Returns {@code recheck} unless it has failed. */
  public Optional<Check> getRunningRecheck() {
    return recheck.filter(candidate -> !candidate.hasFailed());
  }

  public SchemaDefinition withCheck(Check newCheck) {
    return new SchemaDefinition(prefix, document, Optional.of(newCheck), hasLegacyRules, recheck);
  }

  public SchemaDefinition withoutCheck() {
    return new SchemaDefinition(prefix, document, Optional.empty(), hasLegacyRules, recheck);
  }

  public SchemaDefinition withoutRecheck() {
    return new SchemaDefinition(prefix, document, check, hasLegacyRules, Optional.empty());
  }

  private SchemaDefinition withRecheckProgress(PrefixCatalog catalog) {
    PrefixEntry entry =
        recheck.isEmpty() ? null : catalog.findEntry(PrefixEntry.Kind.SCHEMA, getRecheckPrefix());
    if (entry == null) {
      return this;
    }
    Check progress = fromEntry(entry).check().orElseThrow().withDocument(document.orElseThrow());
    return new SchemaDefinition(prefix, document, check, hasLegacyRules, Optional.of(progress));
  }

  /** Returns the entry that stores {@code progress} of the recheck, without its document. */
  public PrefixEntry createRecheckEntry(Check progress) {
    Optional<Check> stored = Optional.of(progress.withDocument("true"));
    return new SchemaDefinition(
            getRecheckPrefix(), Optional.empty(), stored, false, Optional.empty())
        .toEntry();
  }

  /** Returns the entry that stores everything but the progress of the recheck. */
  public PrefixEntry toEntry() {
    byte[] text = document.orElse("").getBytes(UTF_8);
    int padding =
        hasLegacyRules ? LEGACY_PADDING : recheck.isEmpty() ? CURRENT_PADDING : RECHECK_PADDING;
    byte[] length = new ByteWriter().writeVarInt(text.length).toByteArray();
    length = Arrays.copyOf(length, length.length + padding);
    for (int index = 0; index < length.length - 1; index++) {
      length[index] |= (byte) 0x80; // The continuation bit.
    }
    ByteWriter payload = new ByteWriter().writeRaw(length).writeRaw(text);
    check.ifPresent(present -> present.writeTo(payload));
    PrefixEntry.Status status =
        check
            .map(
                present ->
                    present.hasFailed() ? PrefixEntry.Status.FAILED : PrefixEntry.Status.BUILDING)
            .orElse(PrefixEntry.Status.READY);
    return new PrefixEntry(PrefixEntry.Kind.SCHEMA, prefix, status, payload.toByteArray());
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof SchemaDefinition definition
        && toEntry().equals(definition.toEntry())
        && recheck
            .map(this::createRecheckEntry)
            .equals(definition.recheck.map(this::createRecheckEntry));
  }

  @Override
  public int hashCode() {
    return toEntry().hashCode();
  }
}
