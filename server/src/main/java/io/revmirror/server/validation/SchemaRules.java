package io.revmirror.server.validation;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.revmirror.engine.extract.InvalidValueException;
import io.revmirror.engine.model.Keys;
import io.revmirror.engine.model.PrefixCatalog;
import io.revmirror.engine.model.PrefixEntry;
import io.revmirror.engine.model.SchemaDefinition;
import io.revmirror.engine.model.SchemaDefinition.Check;
import io.revmirror.protocol.ErrorCode;
import io.revmirror.server.schema.CompiledSchema;
import io.revmirror.server.schema.RowSchemas;
import java.util.List;
import java.util.Optional;

/** Decides the writes under a schema, and the requests that set or drop one. */
final class SchemaRules {
  private SchemaRules() {}

  /** Throws a {@link CommitException} unless the row satisfies {@code schemas}. */
  static void requireValidRow(RowSchemas schemas, byte[] key, byte[] value, CostMeter meter) {
    CompiledSchema.Result result = schemas.checkRow(key, value, meter.getRemainingNanos());
    meter.chargeSchemaCheck(result.costNanos()); // Throws if the check has stopped at that limit.
    if (result.violation() != null) {
      throw new CommitException(ErrorCode.INVALID_VALUE, result.violation());
    }
  }

  /**
   * Returns the entry to store, or throws a {@link CommitException}. The payload of {@code
   * requested} is the document, in UTF-8.
   */
  static PrefixEntry resolveRequest(PendingState pending, PrefixEntry requested) {
    PrefixCatalog catalog = pending.getCatalog().prefixes();
    byte[] prefix = requested.prefix();
    SchemaDefinition existing = SchemaDefinition.findDefinition(catalog, prefix);
    if (requested.status() == PrefixEntry.Status.DROPPED) {
      if (existing == null) {
        throw new CommitException(
            ErrorCode.PRECONDITION_FAILED,
            "prefix '" + Keys.toDisplayString(prefix) + "' has no schema");
      }
      return PrefixEntry.ofDropped(PrefixEntry.Kind.SCHEMA, prefix);
    }
    if (existing == null) {
      requireRoom(catalog);
      existing = new SchemaDefinition(prefix, Optional.empty(), Optional.empty());
    }
    pending.getMeter().markExpensive();
    String document = readDocument(requested.payload());
    if (existing.document().filter(document::equals).isPresent()) {
      return SchemaDefinition.ofDocument(prefix, document).toEntry();
    }
    if (existing.getRunningCheck().map(Check::document).filter(document::equals).isPresent()) {
      return existing.toEntry();
    }
    // Any change of the catalog outdates this evaluation, so earlier checks have lower ids.
    long checkId = pending.getRevision() + 1;
    return existing.withCheck(new Check(checkId, document, false, prefix, 0, List.of())).toEntry();
  }

  private static void requireRoom(PrefixCatalog catalog) {
    if (catalog.listEntries(PrefixEntry.Kind.SCHEMA).size() >= SchemaDefinition.MAX_SCHEMA_COUNT) {
      throw new CommitException(
          ErrorCode.LIMIT_EXCEEDED,
          "the limit is " + SchemaDefinition.MAX_SCHEMA_COUNT + " schemas");
    }
  }

  private static String readDocument(byte[] payload) {
    if (payload.length > SchemaDefinition.MAX_DOCUMENT_BYTES) {
      throw new CommitException(
          ErrorCode.LIMIT_EXCEEDED,
          "the schema has %d bytes, limit %d"
              .formatted(payload.length, SchemaDefinition.MAX_DOCUMENT_BYTES));
    }
    String document = new String(payload, UTF_8);
    try {
      var _ = CompiledSchema.compileDocument(document);
    } catch (InvalidValueException e) {
      throw new CommitException(ErrorCode.INVALID_VALUE, "invalid schema: " + e.getMessage());
    }
    return document;
  }
}
