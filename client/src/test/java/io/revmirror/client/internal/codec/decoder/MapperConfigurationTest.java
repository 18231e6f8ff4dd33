package io.revmirror.client.internal.codec.decoder;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonAlias;
import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.deser.BeanDeserializerModifier;
import com.fasterxml.jackson.databind.deser.DeserializationProblemHandler;
import com.fasterxml.jackson.databind.deser.std.StringDeserializer;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.jsontype.BasicPolymorphicTypeValidator;
import com.fasterxml.jackson.databind.module.SimpleModule;
import io.revmirror.client.internal.codec.JsonBinding;
import io.revmirror.client.internal.codec.JsonCodec;
import io.revmirror.client.internal.codec.jackson2.Jackson2Binding;
import io.revmirror.client.internal.codec.jackson3.Jackson3Binding;
import java.io.IOException;
import java.util.LinkedList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.deser.ValueDeserializerModifier;

/** The classes and mappers for which the decoder exists. */
final class MapperConfigurationTest {
  private static final JsonSetter.Value EMPTY_NULLS =
      JsonSetter.Value.forValueNulls(Nulls.AS_EMPTY);

  @JsonIgnoreProperties(ignoreUnknown = true)
  record User(String userName, @JsonProperty("groups") List<String> roles) {}

  @JsonIgnoreProperties("name")
  interface IgnoredName {}

  record Inherited(String name) implements IgnoredName {}

  record Aliased(@JsonAlias("login") String name) {}

  record Required(@JsonProperty(required = true) String name) {}

  record ReadOnly(@JsonProperty(access = JsonProperty.Access.READ_ONLY) String name) {}

  record Recursive(List<Recursive> children) {}

  record Enclosing(List<Aliased> members) {}

  record Delegating(String name) {
    @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
    Delegating {}
  }

  record FactoryCreated(String name) {
    @JsonCreator
    static FactoryCreated createRecord(@JsonProperty("name") String name) {
      return new FactoryCreated(name.strip());
    }
  }

  record Validated(int count) {
    Validated {
      if (count < 0) {
        throw new IllegalArgumentException("count is negative");
      }
    }
  }

  @ParameterizedTest
  @ValueSource(
      classes = {
        Inherited.class,
        Aliased.class,
        Required.class,
        ReadOnly.class,
        Recursive.class,
        Enclosing.class,
        Delegating.class,
        FactoryCreated.class
      })
  void declinesCustomizedClass(Class<?> type) {
    assertThat(createDecoder(type, new Jackson2Binding<>(type))).isNull();
    assertThat(createDecoder(type, new Jackson3Binding<>(type, createJackson3Builder().build())))
        .isNull();
  }

  @ParameterizedTest
  @MethodSource({"streamCustomizedJackson2Bindings", "streamCustomizedJackson3Bindings"})
  void declinesCustomizedMapper(JsonBinding<User> binding) {
    assertThat(createDecoder(User.class, binding)).isNull();
  }

  @Test
  void usesMemberNamesOfMapper() {
    var jackson2 = JsonMapper.builder().propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE);
    var jackson3 =
        createJackson3Builder()
            .propertyNamingStrategy(tools.jackson.databind.PropertyNamingStrategies.SNAKE_CASE);
    byte[] json = "{\"user_name\":\"a\",\"roles\":\"b\",\"groups\":[\"c\"]}".getBytes(UTF_8);
    for (JsonBinding<User> binding :
        List.of(
            new Jackson2Binding<>(User.class, jackson2.build()),
            new Jackson3Binding<>(User.class, jackson3.build()))) {
      assertThat(createDecoder(User.class, binding).tryDecode(json))
          .isEqualTo(new User("a", List.of("c")));
    }
  }

  @Test
  void reportsConstructorFailureThroughMapper() {
    JsonCodec<Validated> codec =
        new JsonCodec<>(Validated.class, new Jackson2Binding<>(Validated.class));
    assertThatThrownBy(() -> codec.decode("{\"count\":-1}".getBytes(UTF_8)))
        .isInstanceOf(IOException.class)
        .hasMessageContaining("count is negative");
  }

  @SuppressWarnings("serial")
  static Stream<JsonBinding<User>> streamCustomizedJackson2Bindings() {
    var limits = StreamReadConstraints.builder().maxStringLength(10).build();
    return Stream.of(
            JsonMapper.builder(JsonFactory.builder().streamReadConstraints(limits).build()),
            JsonMapper.builder().enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION),
            JsonMapper.builder().addMixIn(User.class, IgnoredName.class),
            JsonMapper.builder().addMixIn(Object.class, IgnoredName.class),
            JsonMapper.builder().addHandler(new DeserializationProblemHandler() {}),
            JsonMapper.builder().defaultSetterInfo(EMPTY_NULLS),
            JsonMapper.builder()
                .withConfigOverride(String.class, override -> override.setSetterInfo(EMPTY_NULLS)),
            JsonMapper.builder()
                .activateDefaultTyping(BasicPolymorphicTypeValidator.builder().build()),
            JsonMapper.builder()
                .addModule(
                    new SimpleModule().addDeserializer(String.class, new StringDeserializer() {})),
            JsonMapper.builder()
                .addModule(new SimpleModule().addAbstractTypeMapping(List.class, LinkedList.class)),
            JsonMapper.builder()
                .addModule(
                    new SimpleModule().setDeserializerModifier(new BeanDeserializerModifier() {})))
        .map(builder -> new Jackson2Binding<>(User.class, builder.build()));
  }

  @SuppressWarnings("serial")
  static Stream<JsonBinding<User>> streamCustomizedJackson3Bindings() {
    var deserializer = new tools.jackson.databind.deser.jdk.StringDeserializer() {};
    return Stream.of(
            createJackson3Builder()
                .enable(tools.jackson.core.StreamReadFeature.STRICT_DUPLICATE_DETECTION),
            createJackson3Builder().addMixIn(User.class, IgnoredName.class),
            createJackson3Builder()
                .addHandler(new tools.jackson.databind.deser.DeserializationProblemHandler() {}),
            createJackson3Builder().changeDefaultNullHandling(_ -> EMPTY_NULLS),
            createJackson3Builder()
                .withConfigOverride(List.class, override -> override.setNullHandling(EMPTY_NULLS)),
            createJackson3Builder()
                .addModule(
                    new tools.jackson.databind.module.SimpleModule()
                        .addDeserializer(String.class, deserializer)),
            createJackson3Builder()
                .addModule(
                    new tools.jackson.databind.module.SimpleModule()
                        .setDeserializerModifier(new ValueDeserializerModifier() {})))
        .map(builder -> new Jackson3Binding<>(User.class, builder.build()));
  }

  private static tools.jackson.databind.json.JsonMapper.Builder createJackson3Builder() {
    return tools.jackson.databind.json.JsonMapper.builder();
  }

  private static <T> RecordDecoder<T> createDecoder(Class<T> type, JsonBinding<?> binding) {
    return RecordDecoder.tryCreate(type, binding.createInspector());
  }
}
