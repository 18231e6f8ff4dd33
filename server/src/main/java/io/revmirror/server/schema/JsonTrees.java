package io.revmirror.server.schema;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.BigIntegerNode;
import com.fasterxml.jackson.databind.node.DecimalNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.LongNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.revmirror.engine.extract.InvalidValueException;
import io.revmirror.engine.extract.StrictJson;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.util.Map;

/**
 * Parses JSON into trees in which each number has one exact representation. The validator compares
 * nodes with {@code equals}, so 1 and 1.0 must be the same node.
 */
final class JsonTrees {
  /** Arithmetic on 1e999999999 would take minutes. Every finite double is within this limit. */
  private static final int MAX_SCALE = 400;

  private static final int NODE_NANOS = 40;
  private static final int SQUARED_DIGITS_PER_NANOSECOND = 16;
  private static final JsonNodeFactory NODES = JsonNodeFactory.instance;

  private JsonTrees() {}

  /** Throws an {@link InvalidValueException} unless {@code json} is one strict JSON document. */
  static JsonNode parseTree(byte[] json, CostBudget budget) {
    requireUtf8(json);
    return StrictJson.parseDocument(json, parser -> readNode(parser, budget));
  }

  /**
   * Returns the cost of one pass over the scalar {@code node}, or over the slots of a container.
   */
  static long measureShallowNanos(JsonNode node) {
    if (node.isTextual()) {
      return node.textValue().length();
    }
    if (node.isBigDecimal() || node.isBigInteger()) {
      return measureNumberNanos(node.decimalValue());
    }
    return (long) NODE_NANOS * node.size();
  }

  /** Returns the cost of hashing or comparing all of {@code node}. */
  static long measureDeepNanos(JsonNode node) {
    long nanos = measureShallowNanos(node);
    for (JsonNode child : node) {
      nanos += measureDeepNanos(child);
    }
    for (Map.Entry<String, JsonNode> member : node.properties()) {
      nanos += member.getKey().length();
    }
    return nanos;
  }

  private static long measureNumberNanos(BigDecimal number) {
    long digitCount = (long) number.precision() + Math.abs(number.scale());
    return 4 * NODE_NANOS + digitCount * digitCount / SQUARED_DIGITS_PER_NANOSECOND;
  }

  /** Jackson also decodes overlong forms, which other readers of the row would not. */
  private static void requireUtf8(byte[] json) {
    int combinedBits = 0;
    for (byte element : json) {
      combinedBits |= element;
    }
    if (combinedBits < 0) {
      try {
        var _ = UTF_8.newDecoder().decode(ByteBuffer.wrap(json));
      } catch (CharacterCodingException e) {
        throw new InvalidValueException("invalid JSON: the value is not UTF-8", e);
      }
    }
  }

  private static JsonNode readNode(JsonParser parser, CostBudget budget) throws IOException {
    budget.chargeCost(NODE_NANOS);
    return switch (parser.currentToken()) {
      case START_OBJECT -> {
        ObjectNode object = NODES.objectNode();
        for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
          parser.nextToken();
          object.set(name, readNode(parser, budget));
        }
        yield object;
      }
      case START_ARRAY -> {
        ArrayNode array = NODES.arrayNode();
        while (parser.nextToken() != JsonToken.END_ARRAY) {
          array.add(readNode(parser, budget));
        }
        yield array;
      }
      case VALUE_STRING -> NODES.textNode(parser.getText());
      case VALUE_NUMBER_INT, VALUE_NUMBER_FLOAT -> readNumber(parser, budget);
      case VALUE_TRUE, VALUE_FALSE -> NODES.booleanNode(parser.getBooleanValue());
      default -> NODES.nullNode();
    };
  }

  private static JsonNode readNumber(JsonParser parser, CostBudget budget) throws IOException {
    if (parser.currentToken() == JsonToken.VALUE_NUMBER_INT
        && parser.getNumberType() != JsonParser.NumberType.BIG_INTEGER) {
      return LongNode.valueOf(parser.getLongValue());
    }
    BigDecimal number = parseDecimal(parser.getText());
    budget.chargeCost(measureNumberNanos(number));
    number = number.stripTrailingZeros();
    if (number.scale() > 0) {
      return DecimalNode.valueOf(number);
    }
    BigInteger integer = number.toBigInteger();
    return integer.bitLength() < Long.SIZE
        ? LongNode.valueOf(integer.longValue())
        : BigIntegerNode.valueOf(integer);
  }

  private static BigDecimal parseDecimal(String text) {
    try {
      BigDecimal number = new BigDecimal(text);
      if (Math.abs((long) number.scale()) <= MAX_SCALE) {
        return number;
      }
    } catch (NumberFormatException _) {
      // The parser has checked the syntax, so the exponent exceeds an int.
    }
    throw new InvalidValueException(
        "a number has an exponent or a count of fraction digits beyond " + MAX_SCALE);
  }
}
