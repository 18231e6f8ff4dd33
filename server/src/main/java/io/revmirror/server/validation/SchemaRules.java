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
import io.revmirror.server.schema.RuleUpgrade;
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
    SchemaDefinition stored = SchemaDefinition.findDefinition(catalog, prefix);
    if (requested.status() == PrefixEntry.Status.DROPPED) {
      if (stored == null) {
        throw new CommitException(
            ErrorCode.PRECONDITION_FAILED,
            "prefix '" + Keys.toDisplayString(prefix) + "' has no schema");
      }
      return PrefixEntry.ofDropped(PrefixEntry.Kind.SCHEMA, prefix);
    }
    if (SchemaDefinition.isRecheckPrefix(prefix)) {
      throw new CommitException(ErrorCode.INVALID_KEY, "the prefix of a schema must be UTF-8");
    }
    if (stored == null) {
      requireRoom(catalog);
      stored =
          new SchemaDefinition(
              prefix,
              Optional.empty(),
              Optional.empty(),
              /* hasLegacyRules= */ true,
              Optional.empty());
    }
    pending.getMeter().markExpensive();
    SchemaDefinition existing =
        pending.isClusterUpgraded() ? RuleUpgrade.upgradeDefinition(stored) : stored;
    // A stored document can be repeated even if it would now be refused.
    String document = readDocument(requested.payload());
    if (existing.document().filter(document::equals).isPresent()) {
      return existing.withoutCheck().toEntry();
    }
    if (existing.getRunningCheck().map(Check::document).filter(document::equals).isPresent()) {
      return existing.toEntry();
    }
    requireSupportedDocument(catalog, existing, document);
    // Any change of the catalog outdates this evaluation, so earlier checks have lower ids.
    long checkId = pending.getRevision() + 1;
    return existing.withCheck(Check.ofStart(checkId, document, prefix)).toEntry();
  }

  private static void requireRoom(PrefixCatalog catalog) {
    if (SchemaDefinition.listSchemaEntries(catalog).size() >= SchemaDefinition.MAX_SCHEMA_COUNT) {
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
    return new String(payload, UTF_8);
  }

  private static void requireSupportedDocument(
      PrefixCatalog catalog, SchemaDefinition existing, String document) {
    CompiledSchema schema;
    try {
      schema = CompiledSchema.compileDocument(document, existing.hasLegacyRules());
    } catch (InvalidValueException e) {
      throw new CommitException(ErrorCode.INVALID_VALUE, "invalid schema: " + e.getMessage());
    }
    if (!new RowSchemas(catalog).hasRoomFor(existing.prefix(), schema)) {
      throw new CommitException(
          ErrorCode.LIMIT_EXCEEDED,
          ("all compiled schemas would need over %d MiB, a sixteenth of the leader's heap; drop or"
                  + " simplify a schema, or give the nodes a larger heap")
              .formatted(RowSchemas.getMaxHeapBytes() >> 20));
    }
  }
}
