package io.revmirror.engine.model;

import io.revmirror.engine.codec.ByteReader;
import io.revmirror.engine.codec.ByteWriter;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The JSON Schema of a key prefix, as replicated state. It has a document, a check, or both.
 *
 * @param document the schema in force: every row under {@code prefix} satisfies it
 * @param check the running or failed check of a document that is to replace {@code document}
 */
public record SchemaDefinition(byte[] prefix, Optional<String> document, Optional<Check> check) {
  public static final int MAX_DOCUMENT_BYTES = 64 << 10;
  public static final int MAX_SCHEMA_COUNT = 256;

  /** A check fails as soon as it has found this many invalid rows. */
  public static final int MAX_VIOLATION_COUNT = 100;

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
  public static SchemaDefinition ofDocument(byte[] prefix, String document) {
    return new SchemaDefinition(prefix, Optional.of(document), Optional.empty());
  }

  /** Inverts {@link #toEntry}. */
  public static SchemaDefinition fromEntry(PrefixEntry entry) {
    ByteReader reader = new ByteReader(entry.payload());
    Optional<String> document = Optional.of(reader.readString()).filter(text -> !text.isEmpty());
    Optional<Check> check =
        entry.status() == PrefixEntry.Status.READY
            ? Optional.empty()
            : Optional.of(Check.readFrom(reader, entry.status() == PrefixEntry.Status.FAILED));
    reader.requireEnd();
    return new SchemaDefinition(entry.prefix().clone(), document, check);
  }

  /** Returns the schema of exactly {@code prefix}. */
  public static @Nullable SchemaDefinition findDefinition(PrefixCatalog catalog, byte[] prefix) {
    PrefixEntry entry = catalog.findEntry(PrefixEntry.Kind.SCHEMA, prefix);
    return entry == null ? null : fromEntry(entry);
  }

  /** Returns the schemas of {@code catalog}, in ascending order of prefix. */
  public static List<SchemaDefinition> listDefinitions(PrefixCatalog catalog) {
    return catalog.listEntries(PrefixEntry.Kind.SCHEMA).stream()
        .map(SchemaDefinition::fromEntry)
        .toList();
  }

  /** Returns {@code check} unless it has failed. */
  public Optional<Check> getRunningCheck() {
    return check.filter(candidate -> !candidate.hasFailed());
  }

  public SchemaDefinition withCheck(Check newCheck) {
    return new SchemaDefinition(prefix, document, Optional.of(newCheck));
  }

  public PrefixEntry toEntry() {
    ByteWriter payload = new ByteWriter().writeString(document.orElse(""));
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
    return other instanceof SchemaDefinition definition && toEntry().equals(definition.toEntry());
  }

  @Override
  public int hashCode() {
    return toEntry().hashCode();
  }
}
