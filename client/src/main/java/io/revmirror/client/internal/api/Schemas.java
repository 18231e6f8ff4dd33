package io.revmirror.client.internal.api;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.revmirror.client.Client;
import io.revmirror.client.CommitResult;
import io.revmirror.client.ReadResult;
import io.revmirror.client.RejectedException;
import io.revmirror.client.TransactionOptions;
import io.revmirror.client.UnavailableException;
import io.revmirror.client.internal.Futures;
import io.revmirror.engine.model.Keys;
import io.revmirror.engine.model.PrefixEntry;
import io.revmirror.engine.model.SchemaDefinition;
import io.revmirror.engine.model.SchemaDefinition.Check;
import io.revmirror.engine.model.TransactionId;
import io.revmirror.protocol.ErrorCode;
import java.util.List;
import java.util.Optional;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Sets, drops and lists schemas. */
final class Schemas {
  private static final long MAX_POLL_INTERVAL_MILLIS = 200;

  /** A wait continues through leader changes, but not through a longer outage. */
  private static final long OUTAGE_TIMEOUT_NANOS = SECONDS.toNanos(30);

  private Schemas() {}

  @SuppressWarnings("NullAway") // NullAway ignores the @Nullable type argument of CommitResult.
  static CommitResult<@Nullable Void> setSchema(
      AbstractClient client,
      TransactionOptions options,
      String prefix,
      String document,
      LongConsumer progressListener) {
    byte[] rawPrefix = Keys.fromString(prefix);
    PrefixEntry request =
        new PrefixEntry(
            PrefixEntry.Kind.SCHEMA,
            rawPrefix,
            PrefixEntry.Status.BUILDING,
            Keys.fromString(document));
    ReadResult<Optional<SchemaDefinition>> current = readDefinition(client, rawPrefix);
    SchemaDefinition schema = current.value().orElse(null);
    if (schema != null && schema.document().equals(Optional.of(document))) {
      // Any role may declare the schema that is in force. An admin thereby also ends the check of
      // another document, and restarts a failed recheck.
      if (schema.recheck().filter(Check::hasFailed).isPresent()) {
        var _ =
            tryPutEntry(
                client,
                options,
                PrefixEntry.ofDropped(PrefixEntry.Kind.SCHEMA, schema.getRecheckPrefix()));
      }
      Optional<TransactionId> id =
          schema.check().isEmpty() ? Optional.empty() : tryPutEntry(client, options, request);
      if (id.isEmpty()) {
        return new CommitResult<@Nullable Void>(null, current.revision(), TransactionId.NONE, 1);
      }
      long revision = waitForCheck(client, prefix, document, progressListener);
      return new CommitResult<@Nullable Void>(null, revision, id.get(), 1);
    }
    TransactionId id = PrefixEntries.putEntry(client, options, request).transactionId();
    long revision = waitForCheck(client, prefix, document, progressListener);
    return new CommitResult<@Nullable Void>(null, revision, id, 1);
  }

  /** Returns nothing if the store rejects the request, as it does for a role below admin. */
  private static Optional<TransactionId> tryPutEntry(
      Client client, TransactionOptions options, PrefixEntry entry) {
    try {
      return Optional.of(PrefixEntries.putEntry(client, options, entry).transactionId());
    } catch (RejectedException _) {
      return Optional.empty();
    }
  }

  static CommitResult<@Nullable Void> dropSchema(
      Client client, TransactionOptions options, String prefix) {
    return PrefixEntries.putEntry(
        client, options, PrefixEntry.ofDropped(PrefixEntry.Kind.SCHEMA, Keys.fromString(prefix)));
  }

  static ReadResult<List<SchemaDefinition>> listSchemas(Client client) {
    return client.readFresh(
        view -> SchemaDefinition.listDefinitions(PrefixEntries.readCatalog(view)));
  }

  private static long waitForCheck(
      AbstractClient client, String prefix, String document, LongConsumer progressListener) {
    long lastReplyNanos = client.getContext().getNanoTime();
    for (long intervalMillis = 1; !Thread.currentThread().isInterrupted(); ) {
      try {
        ReadResult<Optional<SchemaDefinition>> state =
            readDefinition(client, Keys.fromString(prefix));
        lastReplyNanos = client.getContext().getNanoTime();
        if (state.value().flatMap(SchemaDefinition::document).equals(Optional.of(document))) {
          return state.revision();
        }
        progressListener.accept(
            requireRunningCheck(prefix, document, state.value()).checkedRowCount());
      } catch (UnavailableException e) {
        if (client.getContext().getNanoTime() - lastReplyNanos > OUTAGE_TIMEOUT_NANOS) {
          throw e;
        }
      }
      intervalMillis = Math.min(2 * intervalMillis, MAX_POLL_INTERVAL_MILLIS);
      Futures.joinFuture(client.getContext().startDelay(MILLISECONDS.toNanos(intervalMillis)));
    }
    throw new UnavailableException(
        ErrorCode.NOT_READY,
        "the wait for the schema of prefix '%s' was interrupted; its check continues"
            .formatted(prefix));
  }

  private static Check requireRunningCheck(
      String prefix, String document, Optional<SchemaDefinition> definition) {
    Check check =
        definition
            .flatMap(SchemaDefinition::check)
            .filter(candidate -> candidate.document().equals(document))
            .orElseThrow(
                () ->
                    new RejectedException(
                        ErrorCode.PRECONDITION_FAILED,
                        "another request has replaced or dropped the schema of prefix '%s'"
                            .formatted(prefix)));
    if (check.hasFailed()) {
      int invalidCount = check.violations().size();
      throw new RejectedException(
          ErrorCode.INVALID_VALUE,
          "the schema was not set, because %s%d existing %s it:\n%s"
              .formatted(
                  invalidCount < SchemaDefinition.MAX_VIOLATION_COUNT ? "" : "at least ",
                  invalidCount,
                  invalidCount == 1 ? "row violates" : "rows violate",
                  String.join("\n", check.violations())));
    }
    return check;
  }

  private static ReadResult<Optional<SchemaDefinition>> readDefinition(
      Client client, byte[] prefix) {
    return client.readFresh(
        view ->
            Optional.ofNullable(
                SchemaDefinition.findDefinition(PrefixEntries.readCatalog(view), prefix)));
  }
}
