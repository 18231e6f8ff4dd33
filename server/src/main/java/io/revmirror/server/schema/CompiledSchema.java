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
import io.revmirror.server.schema.SchemaCompiler.Compilation;
import io.revmirror.server.schema.SchemaCompiler.Mode;
import java.lang.ref.WeakReference;
import java.util.Map;
import java.util.WeakHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * One JSON Schema, which checks values. It is compiled at its first use, and again if the {@link
 * SchemaCache} has released that compilation. Thread-safe.
 */
public final class CompiledSchema {
  /** A value whose check would cost more nominal time is invalid. */
  static final long MAX_CHECK_NANOS = 200_000_000;

  private static final int BYTE_PARSE_NANOS = 4;
  private static final int MAX_MESSAGE_LENGTH = 400;

  // A caller with a cost limit may be an event loop, so it compiles only a small schema.
  private static final int MAX_INLINE_HEAP_BYTES = 256 << 10;
  private static final int MAX_INLINE_DOCUMENT_LENGTH = 8192;

  /** Lets all threads of a node share a compilation. Each value refers to its own key. */
  private static final Map<Source, WeakReference<CompiledSchema>> INSTANCES = new WeakHashMap<>();

  private static final AtomicLong LAST_ID = new AtomicLong();

  private record Source(String document, boolean hasLegacyRules, SchemaCache cache) {}

  /**
   * The outcome of a check.
   *
   * @param violation the member and the rule, or null if the value is valid
   */
  public record Result(long costNanos, @Nullable String violation) {}

  private final long id = LAST_ID.incrementAndGet();
  private final Source source;
  private volatile @Nullable Compilation compilation;
  private volatile boolean isUsed;
  private volatile boolean isTooLargeForInline;

  private CompiledSchema(Source source) {
    this.source = source;
    isTooLargeForInline = source.document().length() > MAX_INLINE_DOCUMENT_LENGTH;
  }

  /** Like {@link #compileDocument(String, boolean)}, under the current rules. */
  public static CompiledSchema compileDocument(String document) {
    return compileDocument(document, /* hasLegacyRules= */ false);
  }

  /**
   * Compiles a {@code document} that a client proposes.
   *
   * @throws InvalidValueException if it is not a supported schema
   */
  public static CompiledSchema compileDocument(String document, boolean hasLegacyRules) {
    CompiledSchema schema = ofStoredDocument(document, hasLegacyRules);
    var _ = schema.compileSchema(Mode.STRICT, SchemaCompiler.MAX_HEAP_BYTES);
    return schema;
  }

  /** Returns the schema of a {@code document} in the catalog, to which no limit applies. */
  public static CompiledSchema ofStoredDocument(String document, boolean hasLegacyRules) {
    return ofStoredDocument(document, hasLegacyRules, SchemaCache.SHARED);
  }

  static CompiledSchema ofStoredDocument(
      String document, boolean hasLegacyRules, SchemaCache cache) {
    Source source = new Source(document, hasLegacyRules, cache);
    synchronized (INSTANCES) {
      WeakReference<CompiledSchema> reference = INSTANCES.get(source);
      CompiledSchema schema = reference == null ? null : reference.get();
      if (schema == null) {
        schema = new CompiledSchema(source);
        INSTANCES.remove(source); // A put would keep the key of a collected entry.
        INSTANCES.put(source, new WeakReference<>(schema));
      }
      return schema;
    }
  }

  private Compilation compileSchema(Mode currentMode, long maxHeapBytes) {
    Compilation result;
    try {
      byte[] json = source.document().getBytes(UTF_8);
      JsonNode tree = JsonTrees.parseTree(json, new CostBudget(Long.MAX_VALUE));
      Mode mode = source.hasLegacyRules() ? Mode.LEGACY : currentMode;
      result = SchemaCompiler.compileSchema(tree, mode, maxHeapBytes);
    } catch (RuntimeException e) { // No document may stop the node that compiles it.
      Throwable cause = e.getCause() instanceof SchemaException ? e.getCause() : e;
      throw new InvalidValueException(truncateMessage(String.valueOf(cause.getMessage())), e);
    }
    source.cache().addSchema(this, result);
    return result;
  }

  private Compilation getCompilation() {
    Compilation cached = compilation;
    return cached != null ? cached : compileSchema(Mode.STORED, Long.MAX_VALUE);
  }

  /** Returns null if compiling the schema is too much for an event loop. */
  private @Nullable Compilation findInlineCompilation() {
    Compilation cached = compilation;
    if (cached != null || isTooLargeForInline) {
      return cached;
    }
    try {
      return compileSchema(Mode.STORED, MAX_INLINE_HEAP_BYTES);
    } catch (InvalidValueException _) {
      isTooLargeForInline = true;
      return null;
    }
  }

  /** Compiles the schema if necessary, and returns the estimated heap of the compilation. */
  long estimateHeapBytes() {
    try {
      return getCompilation().heapBytes();
    } catch (InvalidValueException _) { // Each check reports it.
      return 0;
    }
  }

  long getId() {
    return id;
  }

  void setCompilation(@Nullable Compilation newCompilation) {
    compilation = newCompilation;
  }

  /** Returns whether a value has been checked since the last call. */
  boolean clearUsedFlag() {
    boolean wasUsed = isUsed;
    isUsed = false;
    return wasUsed;
  }

  /** Returns the message for the row at {@code key}, which has {@code violation}. */
  public static String describeViolation(byte[] key, byte[] prefix, String violation) {
    return "key %s violates the schema of prefix '%s': %s"
        .formatted(Keys.toDisplayString(key), Keys.toDisplayString(prefix), violation);
  }

  /**
   * Checks {@code value}. If that stops at {@code limitNanos}, the cost of the result exceeds it. A
   * limit below that of any value also stops the check if a large schema has to be compiled.
   */
  public Result checkValue(byte[] value, long limitNanos) {
    CostBudget budget = new CostBudget(Math.min(limitNanos, MAX_CHECK_NANOS));
    String violation;
    try {
      Compilation compiled =
          limitNanos < MAX_CHECK_NANOS ? findInlineCompilation() : getCompilation();
      if (compiled == null) {
        return new Result(limitNanos + 1, "its schema is not compiled");
      }
      if (!isUsed) { // A write in every check would make the threads contend.
        isUsed = true;
      }
      Schema schema = compiled.schema();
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
