package io.revmirror.server.schema;

import com.fasterxml.jackson.databind.JsonNode;
import com.networknt.schema.Error;
import com.networknt.schema.ExecutionContext;
import com.networknt.schema.Schema;
import com.networknt.schema.SchemaContext;
import com.networknt.schema.SchemaException;
import com.networknt.schema.SchemaLocation;
import com.networknt.schema.SchemaRegistry;
import com.networknt.schema.SchemaRegistryConfig;
import com.networknt.schema.dialect.Dialect;
import com.networknt.schema.dialect.DialectId;
import com.networknt.schema.dialect.Dialects;
import com.networknt.schema.format.Format;
import com.networknt.schema.keyword.AnnotationKeyword;
import com.networknt.schema.keyword.DynamicRefValidator;
import com.networknt.schema.keyword.FormatKeyword;
import com.networknt.schema.keyword.Keyword;
import com.networknt.schema.keyword.KeywordValidator;
import com.networknt.schema.keyword.RefValidator;
import com.networknt.schema.regex.RegularExpression;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * Compiles one document with the library. It refuses whatever the library would ignore or fetch,
 * and wraps every keyword in a {@link MeteredValidator}.
 */
final class SchemaCompiler {
  /**
   * The limit of the estimated heap of one compiled schema. The length of the document does not
   * bound it: repetitions in a pattern are expanded, and references compile their target again.
   */
  static final int MAX_HEAP_BYTES = 16 << 20;

  /** For a keyword, and for each element or member of its value. */
  private static final int NODE_BYTES = 256;

  /** For each node of the document's tree, which a compilation retains. */
  private static final int TREE_NODE_BYTES = 128;

  /** A character takes 1 or 2 bytes in the tree, and as many in the document's text. */
  private static final int CHARACTER_BYTES = 3;

  /** For the registry and the dialect of each compilation. */
  private static final int FIXED_BYTES = 12 << 10;

  /** The library stores copies of the base IRI for each identifier, anchor and reference. */
  private static final int IRI_BYTES_PER_CHARACTER = 4;

  /** The library recurses over the segments of a reference. */
  private static final int MAX_REFERENCE_LENGTH = 1024;

  private static final Set<String> REFERENCE_KEYWORDS = Set.of("$ref", "$dynamicRef");

  /** The library knows these, but 2020-12 does not. */
  private static final Set<String> FOREIGN_KEYWORDS =
      Set.of(
          "$recursiveAnchor",
          "$recursiveRef",
          "additionalItems",
          "dependencies",
          "discriminator",
          "id",
          "notAllowed",
          "propertyDependencies");

  /** The library truncates the values of these to an int. */
  private static final Pattern COUNT_KEYWORD =
      Pattern.compile("(min|max)(Contains|Items|Length|Properties)");

  private static final Schema META_SCHEMA =
      SchemaRegistry.withDialect(Dialects.getDraft202012())
          .getSchema(SchemaLocation.of(DialectId.DRAFT_2020_12));

  /** For a document without an {@code $id}, in which the library fails on a dynamic reference. */
  private static final SchemaLocation BASE_LOCATION = SchemaLocation.of("revmirror://schema/");

  /** The meaning of patterns and formats, and the syntax that a pattern may have. */
  enum Mode {
    /** Answers exactly as a node of 0.6.0 does. */
    LEGACY,
    /** For a new schema: a pattern must be one of ECMA-262. */
    STRICT,
    /** Answers like {@link #STRICT}, and also compiles every pattern that 0.6.0 accepted. */
    STORED
  }

  /** A compiled document, with an estimate of all the heap that it retains. */
  record Compilation(Schema schema, long heapBytes) {}

  private record Reference(JsonNode source, KeywordValidator validator) {}

  private final ArrayDeque<Reference> unresolvedReferences = new ArrayDeque<>();
  private final Mode mode;
  private final long maxHeapBytes;
  private long heapBytes;

  private SchemaCompiler(Mode mode, long maxHeapBytes) {
    this.mode = mode;
    this.maxHeapBytes = maxHeapBytes;
  }

  /** Throws a {@link SchemaException} that names the cause if {@code document} is refused. */
  static Compilation compileSchema(JsonNode document, Mode mode, long maxHeapBytes) {
    JsonNode dialectId = document.path("$schema");
    if (dialectId.isTextual() && !dialectId.textValue().startsWith(DialectId.DRAFT_2020_12)) {
      throw new SchemaException(
          "$schema is %s; omit it or use %s".formatted(dialectId, DialectId.DRAFT_2020_12));
    }
    requireValidSchema(document, "");
    SchemaCompiler compiler = new SchemaCompiler(mode, maxHeapBytes);
    Schema schema = compiler.createRegistry().getSchema(BASE_LOCATION, document);
    compiler.resolveReferences();
    return new Compilation(schema, FIXED_BYTES + estimateTreeBytes(document) + compiler.heapBytes);
  }

  private static long estimateTreeBytes(JsonNode node) {
    long byteCount = TREE_NODE_BYTES + (long) CHARACTER_BYTES * node.asText().length();
    for (JsonNode child : node) {
      byteCount += estimateTreeBytes(child);
    }
    for (Map.Entry<String, JsonNode> member : node.properties()) {
      byteCount += (long) CHARACTER_BYTES * member.getKey().length();
    }
    return byteCount;
  }

  private static void requireValidSchema(JsonNode schema, String pointer) {
    List<Error> errors =
        META_SCHEMA.validate(
            schema,
            (ExecutionContext context) ->
                context.executionConfig(config -> config.locale(Locale.ENGLISH)));
    if (!errors.isEmpty()) {
      throw new SchemaException(pointer + errors.getFirst());
    }
  }

  private SchemaRegistry createRegistry() {
    Dialect standard = Dialects.getDraft202012();
    Dialect.Builder dialect =
        Dialect.builder(standard.getId())
            .specificationVersion(standard.getSpecificationVersion())
            .formats(AssertedFormats.listFormats(mode == Mode.LEGACY))
            .formatKeywordFactory(MeteredFormatKeyword::new)
            .unknownKeywordFactory((name, _) -> createExtensionKeyword(name));
    for (Keyword keyword : standard.getKeywords().values()) {
      if (!FOREIGN_KEYWORDS.contains(keyword.getValue())) {
        dialect.keyword(keyword instanceof FormatKeyword ? keyword : new MeteredKeyword(keyword));
      }
    }
    // Preloading recurses along chains of references, so resolveReferences replaces it.
    SchemaRegistryConfig config =
        SchemaRegistryConfig.builder()
            .locale(Locale.ENGLISH)
            .preloadSchema(false)
            .regularExpressionFactory(this::compilePattern)
            .build();
    return SchemaRegistry.withDialect(
        dialect.build(),
        registry ->
            registry
                .schemaRegistryConfig(config)
                .schemaLoader(
                    loader ->
                        loader.allow(
                            iri -> {
                              throw new SchemaException(
                                  "a reference to " + iri + " leaves the document");
                            })));
  }

  private RegularExpression compilePattern(String source) {
    if (mode == Mode.LEGACY) {
      return compileLegacyPattern(source);
    }
    EcmaPattern pattern;
    try {
      pattern = PatternParser.parsePattern(source, mode == Mode.STORED);
    } catch (SchemaException e) {
      if (mode == Mode.STRICT) {
        throw e;
      }
      return compileLegacyPattern(source); // Only RE2 gives its syntax a meaning.
    }
    chargeHeapBytes(pattern.estimateHeapBytes());
    return pattern;
  }

  private LinearPattern compileLegacyPattern(String source) {
    LinearPattern pattern = new LinearPattern(source);
    chargeHeapBytes(pattern.estimateHeapBytes());
    return pattern;
  }

  private static long estimateHeapBytes(String keyword, JsonNode value, SchemaLocation location) {
    long byteCount = NODE_BYTES * (1L + value.size());
    if (keyword.equals("enum")) { // Its error message quotes all values.
      byteCount += JsonTrees.measureDeepNanos(value);
    } else if (keyword.startsWith("$")) {
      int iriLength = String.valueOf(location.getAbsoluteIri()).length() + value.asText().length();
      byteCount += (long) IRI_BYTES_PER_CHARACTER * iriLength;
    }
    return byteCount;
  }

  private void chargeHeapBytes(long byteCount) {
    heapBytes += byteCount;
    if (heapBytes > maxHeapBytes) {
      throw new SchemaException(
          "its patterns and references expand to over %d MiB; put a repeated pattern in $defs"
              .formatted(maxHeapBytes >> 20));
    }
  }

  /** A misspelled keyword would otherwise check nothing. */
  private Keyword createExtensionKeyword(String name) {
    if (!name.startsWith("x-")) {
      throw new SchemaException(
          "'%s' is not a keyword of JSON Schema 2020-12; start an annotation with 'x-'"
              .formatted(name));
    }
    return new MeteredKeyword(new AnnotationKeyword(name));
  }

  private void resolveReferences() {
    ReferenceCycles cycles = new ReferenceCycles();
    Set<JsonNode> targets = Collections.newSetFromMap(new IdentityHashMap<>());
    while (!unresolvedReferences.isEmpty()) {
      Reference reference = unresolvedReferences.remove();
      Schema target =
          reference.validator() instanceof DynamicRefValidator dynamic
              ? dynamic.getSchemaRef(new ExecutionContext()).getSchema()
              : ((RefValidator) reference.validator()).getSchemaRef().getSchema();
      if (target == null) {
        throw new SchemaException(reference.validator().getSchemaLocation() + " names no schema");
      }
      // A target may be inside an annotation, which the check of the document has skipped.
      if (targets.add(target.getSchemaNode())) {
        requireValidSchema(
            target.getSchemaNode(), target.getSchemaLocation().getFragment().toString());
      }
      if (reference.validator() instanceof RefValidator) {
        cycles.addReference(reference.source(), target.getSchemaNode());
      }
    }
    cycles.requireNoCycle();
  }

  private final class MeteredKeyword implements Keyword {
    private final Keyword delegate;

    MeteredKeyword(Keyword delegate) {
      this.delegate = delegate;
    }

    @Override
    public String getValue() {
      return delegate.getValue();
    }

    @Override
    public KeywordValidator newValidator(
        SchemaLocation location, JsonNode value, Schema parent, SchemaContext context)
        throws Exception {
      chargeHeapBytes(estimateHeapBytes(getValue(), value, location));
      if (REFERENCE_KEYWORDS.contains(getValue())
          && value.asText().length() > MAX_REFERENCE_LENGTH) {
        throw new SchemaException(
            "a %s has %d characters, limit %d"
                .formatted(getValue(), value.asText().length(), MAX_REFERENCE_LENGTH));
      }
      if (COUNT_KEYWORD.matcher(getValue()).matches() && !value.canConvertToInt()) {
        throw new SchemaException(getValue() + " is " + value + ", limit " + Integer.MAX_VALUE);
      }
      KeywordValidator validator =
          switch (getValue()) {
            case "multipleOf" -> new ExactKeywords.MultipleOf(location, value, parent, context);
            case "propertyNames" ->
                new ExactKeywords.PropertyNames(location, value, parent, context);
            case "uniqueItems" -> new ExactKeywords.UniqueItems(location, value, parent, context);
            // The validator of contains applies these. Their own rejects every value if the
            // maximum is below the minimum, also one that is no array.
            case "minContains", "maxContains" ->
                new AnnotationKeyword(getValue()).newValidator(location, value, parent, context);
            default -> delegate.newValidator(location, value, parent, context);
          };
      if (validator instanceof RefValidator || validator instanceof DynamicRefValidator) {
        unresolvedReferences.add(new Reference(parent.getSchemaNode(), validator));
      }
      return new MeteredValidator(validator, value);
    }
  }

  /** The library accepts only a subclass as a replacement for {@code format}. */
  private static final class MeteredFormatKeyword extends FormatKeyword {
    MeteredFormatKeyword(Map<String, Format> formats) {
      super(formats);
    }

    @Override
    public KeywordValidator newValidator(
        SchemaLocation location, JsonNode value, Schema parent, SchemaContext context) {
      AssertedFormats.requireSupported(value);
      return new MeteredValidator(super.newValidator(location, value, parent, context), value);
    }
  }
}
