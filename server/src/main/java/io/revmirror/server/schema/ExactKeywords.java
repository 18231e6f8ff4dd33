package io.revmirror.server.schema;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.TextNode;
import com.networknt.schema.ExecutionContext;
import com.networknt.schema.Schema;
import com.networknt.schema.SchemaContext;
import com.networknt.schema.SchemaLocation;
import com.networknt.schema.keyword.BaseKeywordValidator;
import com.networknt.schema.keyword.KeywordType;
import com.networknt.schema.keyword.MultipleOfValidator;
import com.networknt.schema.path.NodePath;
import java.math.BigDecimal;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Replacements for the validators of the library that are inexact or can take quadratic time. */
final class ExactKeywords {
  private ExactKeywords() {}

  /** The library converts integers to doubles, so it takes 2^53 + 1 for an even number. */
  static final class MultipleOf extends MultipleOfValidator {
    MultipleOf(SchemaLocation location, JsonNode value, Schema parent, SchemaContext context) {
      super(location, value, parent, context);
    }

    @Override
    protected BigDecimal getDivisor(JsonNode value) {
      return value.decimalValue();
    }

    @Override
    protected @Nullable BigDecimal getDividend(JsonNode node) {
      return node.isNumber() ? node.decimalValue() : null;
    }
  }

  /** The library formats and keeps a message for each invalid name, which may quote a long enum. */
  static final class PropertyNames extends BaseKeywordValidator {
    private final Schema nameSchema;

    PropertyNames(SchemaLocation location, JsonNode value, Schema parent, SchemaContext context) {
      super(KeywordType.PROPERTY_NAMES, value, location, parent, context);
      nameSchema = context.newSchema(location, value, parent);
    }

    @Override
    public void validate(ExecutionContext context, JsonNode node, JsonNode root, NodePath path) {
      for (Map.Entry<String, JsonNode> member : node.properties()) {
        String name = member.getKey();
        nameSchema.validate(context, TextNode.valueOf(name), root, path.append(name));
      }
    }
  }

  /**
   * The library also compares the member values of an object, and hashes nodes, which a hash set
   * cannot order when they collide. It can order strings.
   */
  static final class UniqueItems extends BaseKeywordValidator {
    UniqueItems(SchemaLocation location, JsonNode value, Schema parent, SchemaContext context) {
      super(KeywordType.UNIQUE_ITEMS, value, location, parent, context);
    }

    @Override
    public void validate(ExecutionContext context, JsonNode node, JsonNode root, NodePath path) {
      if (schemaNode.booleanValue() && node.isArray() && hasDuplicate(node)) {
        context.addError(
            error()
                .instanceNode(node)
                .instanceLocation(path)
                .evaluationPath(context.getEvaluationPath())
                .locale(context.getExecutionConfig().getLocale())
                .build());
      }
    }

    private static boolean hasDuplicate(JsonNode array) {
      Set<String> items = new HashSet<>();
      for (JsonNode item : array) {
        if (!items.add(appendCanonicalForm(item, new StringBuilder()).toString())) {
          return true;
        }
      }
      return false;
    }

    private static StringBuilder appendCanonicalForm(JsonNode node, StringBuilder output) {
      output.append(node.getNodeType().name(), 0, 3);
      if (node.isObject()) {
        node.properties().stream()
            .sorted(Map.Entry.comparingByKey())
            .forEach(
                member ->
                    appendCanonicalForm(member.getValue(), appendText(member.getKey(), output)));
      } else if (node.isArray()) {
        node.forEach(item -> appendCanonicalForm(item, output));
      } else {
        appendText(node.asText(), output);
      }
      return output.append(';');
    }

    private static StringBuilder appendText(String text, StringBuilder output) {
      return output.append(text.length()).append(':').append(text);
    }
  }
}
