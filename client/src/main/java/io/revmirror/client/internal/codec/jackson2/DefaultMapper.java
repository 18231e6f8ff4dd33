package io.revmirror.client.internal.codec.jackson2;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.BeanProperty;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.JsonSerializer;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.SerializerProvider;
import com.fasterxml.jackson.databind.cfg.JsonNodeFeature;
import com.fasterxml.jackson.databind.module.SimpleModule;
import com.fasterxml.jackson.databind.ser.ContextualSerializer;
import io.revmirror.engine.model.InstantFormat;
import java.io.IOException;
import java.time.DateTimeException;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/** The mapper of the tables that are given none. */
final class DefaultMapper {
  static final ObjectMapper INSTANCE =
      new ObjectMapper()
          .disable(DeserializationFeature.ACCEPT_FLOAT_AS_INT)
          .enable(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS)
          .configure(JsonNodeFeature.STRIP_TRAILING_BIGDECIMAL_ZEROES, false)
          .registerModule(
              new SimpleModule()
                  .addSerializer(Instant.class, new InstantSerializer())
                  .addDeserializer(Instant.class, new InstantDeserializer()));

  private DefaultMapper() {}

  private static final class InstantSerializer extends JsonSerializer<Instant>
      implements ContextualSerializer {
    @Override
    public JsonSerializer<?> createContextual(
        SerializerProvider provider, @Nullable BeanProperty property) throws JsonMappingException {
      JsonFormat.Value format =
          property == null
              ? JsonFormat.Value.empty()
              : property.findPropertyFormat(provider.getConfig(), Instant.class);
      if (format.hasPattern() || format.getShape().isNumeric()) {
        throw JsonMappingException.from(
            provider,
            "@JsonFormat on an Instant needs a mapper with JavaTimeModule; pass one to Table.ofJson");
      }
      return this;
    }

    @Override
    public void serialize(Instant value, JsonGenerator generator, SerializerProvider provider)
        throws IOException {
      generator.writeString(InstantFormat.formatInstant(value));
    }
  }

  /** Refuses an integer, which could be seconds or milliseconds. */
  private static final class InstantDeserializer extends JsonDeserializer<Instant> {
    @Override
    public Instant deserialize(JsonParser parser, DeserializationContext context)
        throws IOException {
      try {
        return switch (parser.currentToken()) {
          case VALUE_STRING -> InstantFormat.parseInstant(parser.getText());
          case VALUE_NUMBER_FLOAT -> InstantFormat.convertSeconds(parser.getDecimalValue());
          default -> (Instant) context.handleUnexpectedToken(Instant.class, parser);
        };
      } catch (DateTimeException e) {
        throw JsonMappingException.from(parser, e.getMessage(), e);
      }
    }
  }
}
