package io.revmirror.server.schema;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.networknt.schema.Error;
import com.networknt.schema.FailFastAssertionException;
import com.networknt.schema.Schema;
import com.networknt.schema.SchemaException;
import com.networknt.schema.path.NodePath;
import io.revmirror.engine.extract.InvalidValueException;
import io.revmirror.engine.model.Keys;
import java.lang.ref.WeakReference;
import java.util.Map;
import java.util.WeakHashMap;
import org.jspecify.annotations.Nullable;

/** One JSON Schema, ready to check values. Thread-safe. */
public final class CompiledSchema {
  /** A value whose check would cost more nominal time is invalid. */
  static final long MAX_CHECK_NANOS = 200_000_000;

  private static final int BYTE_PARSE_NANOS = 4;
  private static final int MAX_MESSAGE_LENGTH = 400;

  /** Lets all threads of a node share a compilation. Each value refers to its own key. */
  private static final Map<String, WeakReference<CompiledSchema>> CACHE = new WeakHashMap<>();

  /**
   * The outcome of a check.
   *
   * @param violation the member and the rule, or null if the value is valid
   */
  public record Result(long costNanos, @Nullable String violation) {}

  private final String document;
  private final Schema schema;

  private CompiledSchema(String document) {
    this.document = document;
    try {
      JsonNode tree = JsonTrees.parseTree(document.getBytes(UTF_8), new CostBudget(Long.MAX_VALUE));
      schema = SchemaCompiler.compileSchema(tree);
    } catch (RuntimeException e) { // No document may stop the node that compiles it.
      Throwable cause = e.getCause() instanceof SchemaException ? e.getCause() : e;
      throw new InvalidValueException(truncateMessage(String.valueOf(cause.getMessage())), e);
    }
  }

  /**
   * Returns the compiled {@code document}.
   *
   * @throws InvalidValueException if it is not a supported schema
   */
  public static CompiledSchema compileDocument(String document) {
    CompiledSchema cached = findCached(document);
    if (cached != null) {
      return cached;
    }
    CompiledSchema compiled = new CompiledSchema(document);
    synchronized (CACHE) {
      cached = findCached(document);
      if (cached != null) {
        return cached;
      }
      CACHE.remove(document); // A put would keep the key of a collected entry.
      CACHE.put(compiled.document, new WeakReference<>(compiled));
    }
    return compiled;
  }

  private static @Nullable CompiledSchema findCached(String document) {
    synchronized (CACHE) {
      WeakReference<CompiledSchema> reference = CACHE.get(document);
      return reference == null ? null : reference.get();
    }
  }

  /** Returns the message for the row at {@code key}, which has {@code violation}. */
  public static String describeViolation(byte[] key, byte[] prefix, String violation) {
    return "key %s violates the schema of prefix '%s': %s"
        .formatted(Keys.toDisplayString(key), Keys.toDisplayString(prefix), violation);
  }

  /**
   * Checks {@code value}. If that stops at {@code limitNanos}, the cost of the result exceeds it.
   */
  public Result checkValue(byte[] value, long limitNanos) {
    CostBudget budget = new CostBudget(Math.min(limitNanos, MAX_CHECK_NANOS));
    String violation;
    try {
      budget.chargeCost((long) BYTE_PARSE_NANOS * value.length);
      JsonNode tree = JsonTrees.parseTree(value, budget);
      ScopedValue.where(CostBudget.CURRENT, budget).run(() -> schema.validate(budget, tree));
      violation =
          budget.getErrors().isEmpty() ? null : describeError(budget.getErrors().getFirst());
    } catch (FailFastAssertionException e) {
      violation = describeError(e.getError());
    } catch (RuntimeException e) { // A value that cannot be checked is invalid.
      violation = truncateMessage(String.valueOf(e.getMessage()));
    }
    return new Result(budget.getCostNanos(), violation);
  }

  private static String describeError(Error error) {
    NodePath path = error.getInstanceLocation();
    String member =
        (error.getProperty() == null ? path : path.append(error.getProperty())).toString();
    return "%s breaks rule #%s: %s"
        .formatted(
            member.isEmpty() ? "the value" : "member " + truncateMessage(member),
            truncateMessage(error.getSchemaLocation().getFragment().toString()),
            truncateMessage(error.getMessage()));
  }

  /** Messages quote member names and enums, which may be as long as a value. */
  private static String truncateMessage(String message) {
    return message.codePointCount(0, message.length()) <= MAX_MESSAGE_LENGTH
        ? message
        : message.substring(0, message.offsetByCodePoints(0, MAX_MESSAGE_LENGTH)) + "...";
  }
}
