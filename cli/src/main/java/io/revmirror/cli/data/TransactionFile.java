package io.revmirror.cli.data;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.Nulls;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import io.revmirror.cli.command.DocumentReader;
import io.revmirror.cli.command.Json;
import io.revmirror.client.Table;
import io.revmirror.client.Transaction;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The JSON input of the {@code txn} command. */
record TransactionFile(
    @JsonSetter(nulls = Nulls.AS_EMPTY, contentNulls = Nulls.FAIL) List<Guard> guards,
    @JsonSetter(nulls = Nulls.AS_EMPTY, contentNulls = Nulls.FAIL) List<Write> writes) {

  static TransactionFile readFrom(Path file) throws IOException {
    TransactionFile content =
        DocumentReader.readDocument(
            file,
            Json.MAPPER.reader().with(DeserializationFeature.FAIL_ON_NULL_CREATOR_PROPERTIES),
            TransactionFile.class);
    if (content.guards.isEmpty() && content.writes.isEmpty()) {
      throw new IllegalArgumentException(file + " has no guards and no writes");
    }
    return content;
  }

  void addTo(Transaction transaction) {
    guards.forEach(guard -> addGuard(transaction, guard));
    writes.forEach(write -> addWrite(transaction, write));
  }

  private static void addGuard(Transaction transaction, Guard guard) {
    switch (guard) {
      case ModRevision(String key, long expected) ->
          transaction.requireModRevision(Table.RAW, key, expected);
      case Absent(String key) -> transaction.requireAbsent(Table.RAW, key);
      case Value(String key, String field, JsonNode expected) ->
          transaction.requireValue(Table.RAW, key, field, toOperand(expected));
      case CountAtMost(String index, Object[] values, long count) ->
          transaction.requireCountAtMost(Table.RAW.getIndex(index).select(values), count);
      case CountAtLeast(String index, Object[] values, long count) ->
          transaction.requireCountAtLeast(Table.RAW.getIndex(index).select(values), count);
    }
  }

  private static void addWrite(Transaction transaction, Write write) {
    switch (write) {
      case Put(String key, JsonNode value) ->
          transaction.put(
              Table.ofStrings(""), key, value.isTextual() ? value.textValue() : value.toString());
      case Delete(String key) -> transaction.delete(Table.RAW, key);
      case Increment(String key, String field, long by) ->
          transaction.increment(Table.RAW, key, field, by);
      case Patch(String key, JsonNode value) -> transaction.patch(Table.RAW, key, value.toString());
      case AddToSet(String key, String field, JsonNode value) ->
          transaction.addToSet(Table.RAW, key, field, toElement(value));
      case RemoveFromSet(String key, String field, JsonNode value) ->
          transaction.removeFromSet(Table.RAW, key, field, toElement(value));
    }
  }

  private static Object toElement(JsonNode value) {
    Object element = toOperand(value);
    if (element == null) {
      throw new IllegalArgumentException("the value of add_to_set or remove_from_set is null");
    }
    return element;
  }

  private static @Nullable Object toOperand(JsonNode value) {
    return Json.MAPPER.convertValue(value, Object.class);
  }

  @JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "op")
  @JsonSubTypes({
    @JsonSubTypes.Type(name = "mod_revision", value = ModRevision.class),
    @JsonSubTypes.Type(name = "absent", value = Absent.class),
    @JsonSubTypes.Type(name = "value", value = Value.class),
    @JsonSubTypes.Type(name = "count_at_most", value = CountAtMost.class),
    @JsonSubTypes.Type(name = "count_at_least", value = CountAtLeast.class)
  })
  sealed interface Guard {}

  record ModRevision(String key, @JsonProperty("equals") long expected) implements Guard {}

  record Absent(String key) implements Guard {}

  record Value(String key, String field, @JsonProperty("equals") JsonNode expected)
      implements Guard {}

  record CountAtMost(String index, Object[] values, long count) implements Guard {}

  record CountAtLeast(String index, Object[] values, long count) implements Guard {}

  @JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "op")
  @JsonSubTypes({
    @JsonSubTypes.Type(name = "put", value = Put.class),
    @JsonSubTypes.Type(name = "delete", value = Delete.class),
    @JsonSubTypes.Type(name = "increment", value = Increment.class),
    @JsonSubTypes.Type(name = "patch", value = Patch.class),
    @JsonSubTypes.Type(name = "add_to_set", value = AddToSet.class),
    @JsonSubTypes.Type(name = "remove_from_set", value = RemoveFromSet.class)
  })
  sealed interface Write {}

  /** A string {@code value} is stored as its text, and any other as compact JSON. */
  record Put(String key, JsonNode value) implements Write {}

  record Delete(String key) implements Write {}

  record Increment(String key, String field, long by) implements Write {}

  record Patch(String key, JsonNode value) implements Write {}

  record AddToSet(String key, String field, JsonNode value) implements Write {}

  record RemoveFromSet(String key, String field, JsonNode value) implements Write {}
}
