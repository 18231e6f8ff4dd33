package io.revmirror.systemtests.faults.worker;

import io.revmirror.client.Client;
import io.revmirror.client.ReadResult;
import io.revmirror.client.RejectedException;
import io.revmirror.client.Row;
import io.revmirror.client.Table;
import io.revmirror.engine.model.Keys;
import io.revmirror.engine.model.SchemaDefinition;
import io.revmirror.protocol.ErrorCode;
import io.revmirror.systemtests.faults.history.Event;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.random.RandomGenerator;

/**
 * The operations that test P14, in the fault test and the simulation: a few counters, under schemas
 * whose maximum keeps changing. Each may run at the same time as any other.
 */
public final class BoundedRows {
  private static final int KEY_COUNT = 4;
  private static final int MAX_NUMBER = 9;
  private static final String DOCUMENT_START = "{\"properties\":{\"n\":{\"maximum\":";

  private final String prefix;
  private final Table<String> rows;

  public BoundedRows(String prefix) {
    this.prefix = prefix;
    rows = Table.ofStrings(prefix);
  }

  /** Puts or increments one counter, unless a schema forbids it. */
  public void writeRow(Client client, RandomGenerator random) {
    String key = "k" + random.nextInt(KEY_COUNT);
    int number = Math.min(random.nextInt(MAX_NUMBER + 3), random.nextInt(MAX_NUMBER + 3));
    boolean isIncrement = random.nextInt(4) == 0;
    ignoreRejection(
        () ->
            client.write(
                transaction -> {
                  if (isIncrement) {
                    transaction.increment(rows, key, "/n", 1);
                  } else {
                    transaction.put(rows, key, "{\"n\":" + number + "}");
                  }
                }));
  }

  /** Drops the schema, or tries to replace it with one that was never set before. */
  public void changeSchema(Client client, RandomGenerator random) {
    if (random.nextInt(6) == 0) {
      ignoreRejection(() -> client.dropSchema(prefix));
    } else {
      String document =
          "%s%d}},\"title\":\"%x\"}"
              .formatted(DOCUMENT_START, random.nextInt(3, MAX_NUMBER + 1), random.nextLong());
      ignoreRejection(() -> client.setSchema(prefix, document));
    }
  }

  /** Reads the counters, if one schema is in force before and after that read, and so during it. */
  public Optional<Event.SchemaObservation> observeRows(Client client) {
    Optional<String> document = readDocument(client);
    ReadResult<List<Row<String>>> content = client.read(view -> view.find(rows.selectAll()));
    return document
        .filter(_ -> readDocument(client).equals(document))
        .map(
            text ->
                new Event.SchemaObservation(
                    content.revision(),
                    text.charAt(DOCUMENT_START.length()) - '0',
                    content.value().stream()
                        .map(row -> Integer.parseInt(row.value().replaceAll("\\D", "")))
                        .toList()));
  }

  private Optional<String> readDocument(Client client) {
    return client.listSchemas().value().stream()
        .filter(schema -> Arrays.equals(schema.prefix(), Keys.fromString(prefix)))
        .findFirst()
        .flatMap(SchemaDefinition::document);
  }

  private static void ignoreRejection(Runnable operation) {
    try {
      operation.run();
    } catch (RejectedException e) {
      if (e.getCode() != ErrorCode.INVALID_VALUE && e.getCode() != ErrorCode.PRECONDITION_FAILED) {
        throw e;
      }
    }
  }
}
