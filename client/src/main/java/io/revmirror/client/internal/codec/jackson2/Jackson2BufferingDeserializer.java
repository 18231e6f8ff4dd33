package io.revmirror.client.internal.codec.jackson2;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonStreamContext;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.util.JsonParserDelegate;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.deser.std.DelegatingDeserializer;
import com.fasterxml.jackson.databind.util.TokenBuffer;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Lets the properties of an object see all its stored members, and defer work to its end. */
final class Jackson2BufferingDeserializer extends DelegatingDeserializer {
  private static final long serialVersionUID = 1L;

  interface DeferredAction {
    void run() throws IOException;
  }

  record BufferedObject(
      Class<?> beanClass, TokenBuffer tokens, List<DeferredAction> deferredActions) {}

  private final Class<?> beanClass;

  Jackson2BufferingDeserializer(JsonDeserializer<?> delegate, Class<?> beanClass) {
    super(delegate);
    this.beanClass = beanClass;
  }

  /** Returns the source of {@code bean}, or null for an inner or array-shaped class. */
  static @Nullable BufferedObject findObject(DeserializationContext context, Object bean) {
    return context.getAttribute(BufferedObject.class) instanceof BufferedObject object
            && object.beanClass().isInstance(bean)
        ? object
        : null;
  }

  /** Consumes the value at {@code parser} or, at a member name, the rest of the object. */
  static TokenBuffer bufferValue(JsonParser parser, DeserializationContext context)
      throws IOException {
    TokenBuffer tokens = context.bufferForInputBuffering(parser);
    if (!parser.currentToken().isScalarValue()) {
      // A custom deserializer must find the enclosing values at their original depth.
      tokens.overrideParentContext(new EnclosingContext(parser.getParsingContext().getParent()));
    }
    return tokens.deserialize(parser, context);
  }

  /** Returns a parser at the first token, which reports the number types of a JSON parser. */
  static JsonParser createParser(TokenBuffer tokens) throws IOException {
    return new JsonParserDelegate(tokens.asParserOnFirstToken()) {
      @Override
      public Number getNumberValueExact() throws IOException {
        return hasToken(JsonToken.VALUE_NUMBER_FLOAT) && !isNaN()
            ? getDecimalValue()
            : getNumberValue();
      }

      @Override
      public NumberType getNumberType() throws IOException {
        return hasToken(JsonToken.VALUE_NUMBER_FLOAT) && getNumberValue() instanceof Double
            ? NumberType.DOUBLE
            : super.getNumberType();
      }
    };
  }

  @Override
  protected JsonDeserializer<?> newDelegatingInstance(JsonDeserializer<?> delegate) {
    return new Jackson2BufferingDeserializer(delegate, beanClass);
  }

  @Override
  public Object deserialize(JsonParser parser, DeserializationContext context) throws IOException {
    return deserialize(parser, context, null);
  }

  @Override
  public Object deserialize(
      JsonParser parser, DeserializationContext context, @Nullable Object target)
      throws IOException {
    Object enclosingObject = context.getAttribute(BufferedObject.class);
    List<DeferredAction> deferredActions = new ArrayList<>();
    BufferedObject object = null;
    JsonParser input = parser;
    boolean isAtMember = parser.hasToken(JsonToken.FIELD_NAME);
    if (isAtMember || parser.hasToken(JsonToken.START_OBJECT)) {
      object = new BufferedObject(beanClass, bufferValue(parser, context), deferredActions);
      input = createParser(object.tokens());
      if (isAtMember) {
        input.nextToken();
      }
    }
    context.setAttribute(BufferedObject.class, object);
    try {
      Object bean =
          target == null
              ? super.deserialize(input, context)
              : super.deserialize(input, context, target);
      for (DeferredAction action : deferredActions) {
        action.run();
      }
      return bean;
    } finally {
      context.setAttribute(BufferedObject.class, enclosingObject);
    }
  }

  /** The state of {@code original} before its current entry, which a replay counts again. */
  private static final class EnclosingContext extends JsonStreamContext {
    private final JsonStreamContext original;

    EnclosingContext(JsonStreamContext original) {
      super(original);
      this.original = original;
      _index--;
    }

    @Override
    public JsonStreamContext getParent() {
      return original.getParent();
    }

    @Override
    public String getCurrentName() {
      return original.getCurrentName();
    }

    @Override
    public Object getCurrentValue() {
      return original.getCurrentValue();
    }
  }
}
