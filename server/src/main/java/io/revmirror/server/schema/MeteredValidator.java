package io.revmirror.server.schema;

import com.fasterxml.jackson.databind.JsonNode;
import com.networknt.schema.ExecutionContext;
import com.networknt.schema.SchemaLocation;
import com.networknt.schema.keyword.KeywordValidator;
import com.networknt.schema.path.NodePath;
import java.util.List;
import java.util.Set;

/** Charges the {@link CostBudget} before one keyword is applied, and limits the recursion. */
final class MeteredValidator implements KeywordValidator {
  /** Four subschemas for each level of the deepest value. Each takes about four stack frames. */
  static final int MAX_DEPTH = 256;

  private static final int KEYWORD_NANOS = 40;
  private static final int ANNOTATION_NANOS = 200;
  private static final int FORMAT_NANOS_PER_CHARACTER = 10;
  private static final int DYNAMIC_SCOPE_NANOS = 500;
  private static final Set<String> DEEP_KEYWORDS = Set.of("const", "enum", "uniqueItems");

  /** These read all of their value in the schema. A failed {@code contains} serializes it. */
  private static final Set<String> DEEP_SCHEMA_KEYWORDS = Set.of("contains", "dependentRequired");

  private final KeywordValidator delegate;
  private final String keyword;
  private final long fixedNanos;
  private final boolean isDeep;
  private final int sizeFactor;
  private final int nanosPerLevel;

  /** Takes the validator of a keyword whose value in the schema is {@code keywordValue}. */
  MeteredValidator(KeywordValidator delegate, JsonNode keywordValue) {
    this.delegate = delegate;
    keyword = delegate.getKeyword();
    isDeep = DEEP_KEYWORDS.contains(keyword);
    // An enum looks up scalars in a hash set, but containers may all collide there.
    boolean isScalarEnum =
        keyword.equals("enum") && keywordValue.valueStream().allMatch(JsonNode::isValueNode);
    boolean readsWholeValue = (isDeep && !isScalarEnum) || DEEP_SCHEMA_KEYWORDS.contains(keyword);
    fixedNanos =
        KEYWORD_NANOS
            + (readsWholeValue
                ? JsonTrees.measureDeepNanos(keywordValue)
                : JsonTrees.measureShallowNanos(keywordValue) / (isScalarEnum ? 16 : 2));
    sizeFactor =
        switch (keyword) {
          case "type", "properties", "required", "$ref", "allOf", "anyOf", "oneOf", "if" -> 0;
          case "format" -> FORMAT_NANOS_PER_CHARACTER;
          case "uniqueItems" -> 4;
          default -> 1;
        };
    nanosPerLevel = keyword.equals("$dynamicRef") ? DYNAMIC_SCOPE_NANOS : 0;
  }

  @Override
  public void validate(ExecutionContext context, JsonNode node, JsonNode root, NodePath path) {
    int depth = context.getEvaluationSchema().size();
    if (depth > MAX_DEPTH) {
      throw new CostBudget.ExceededException(
          "checking it nests more than " + MAX_DEPTH + " subschemas");
    }
    long nanos = fixedNanos + (long) nanosPerLevel * depth;
    if (sizeFactor > 0) {
      nanos +=
          sizeFactor
              * (isDeep ? JsonTrees.measureDeepNanos(node) : JsonTrees.measureShallowNanos(node));
    }
    if (context.isUnevaluatedPropertiesPresent() || context.isUnevaluatedItemsPresent()) {
      // These keywords, and each failed subschema, scan the annotations of the node.
      int annotationCount = context.getAnnotations().asMap().getOrDefault(path, List.of()).size();
      nanos += (annotationCount + 1L) * (ANNOTATION_NANOS + (long) KEYWORD_NANOS * depth);
    }
    CostBudget budget = (CostBudget) context;
    budget.chargeCost(nanos);
    int errorCount = budget.getErrors().size();
    delegate.validate(context, node, root, path);
    budget.releaseErrors(errorCount);
  }

  @Override
  public String getKeyword() {
    return keyword;
  }

  @Override
  public SchemaLocation getSchemaLocation() {
    return delegate.getSchemaLocation();
  }
}
