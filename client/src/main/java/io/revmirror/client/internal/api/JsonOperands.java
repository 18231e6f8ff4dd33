package io.revmirror.client.internal.api;

import com.fasterxml.jackson.core.io.JsonStringEncoder;
import io.revmirror.client.internal.codec.Utf8Codec;
import io.revmirror.engine.model.Limits;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;

/**
 * Encodes the arguments that the leader compares with stored JSON. It takes only the types that
 * every mapper writes alike: with another encoding of an enum or a time, a removal would miss.
 */
final class JsonOperands {
  private JsonOperands() {}

  static byte[] encodeOperand(@Nullable Object operand) {
    return Utf8Codec.encodeText(formatValue(operand, 0));
  }

  private static String formatValue(@Nullable Object value, int depth) {
    if (depth > Limits.MAX_JSON_DEPTH) {
      throw new IllegalArgumentException(
          "the value exceeds the nesting limit of " + Limits.MAX_JSON_DEPTH);
    }
    return switch (value) {
      case null -> "null";
      case String text ->
          '"' + new String(JsonStringEncoder.getInstance().quoteAsString(text)) + '"';
      case Boolean _, Byte _, Short _, Integer _, Long _, BigInteger _, BigDecimal _ ->
          value.toString();
      case Double number when Double.isFinite(number) -> number.toString();
      case Float number when Float.isFinite(number) -> number.toString();
      case List<?> elements -> {
        StringJoiner array = new StringJoiner(",", "[", "]");
        elements.forEach(element -> array.add(formatValue(element, depth + 1)));
        yield array.toString();
      }
      case Map<?, ?> members when members.keySet().stream().allMatch(String.class::isInstance) -> {
        StringJoiner object = new StringJoiner(",", "{", "}");
        members.forEach(
            (name, member) ->
                object.add(formatValue(name, depth) + ":" + formatValue(member, depth + 1)));
        yield object.toString();
      }
      default ->
          throw new IllegalArgumentException(
              "cannot use a %s as JSON; pass a String, a Boolean, a finite number, a List, or a Map with String keys"
                  .formatted(value.getClass().getName()));
    };
  }
}
