package io.revmirror.client.internal.codec.decoder;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.datatype.jsr310.JavaTimeModule;
import io.revmirror.client.internal.codec.JsonBinding;
import io.revmirror.client.internal.codec.jackson2.Jackson2Binding;
import io.revmirror.client.internal.codec.jackson3.Jackson3Binding;
import java.beans.Statement;
import java.io.File;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.jar.JarEntry;
import java.util.jar.JarFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Differential fuzzing against Jackson. {@code -Ddecoder.seeds=N} runs it for longer. */
final class RecordDecoderPropertyTest {
  private static final int SEED_COUNT = Integer.getInteger("decoder.seeds", 1500);
  private static final int MUTATIONS_PER_SEED = 9;

  enum State {
    OPEN,
    OPENED,
    CLOSED
  }

  record Flat(String a, int count, long nameOfMoreThanSixteenBytes, boolean enabled) {}

  record Scalars(double ratio, Double weight, Long size, UUID id, Instant time, State state) {}

  record Single(String name) {}

  record Nested(
      Single owner,
      List<Flat> rows,
      Set<String> roles,
      List<List<Integer>> matrix,
      Map<String, Boolean> flags) {}

  @ParameterizedTest
  @ValueSource(classes = {Flat.class, Scalars.class, Single.class, Nested.class})
  void acceptsOrdinaryDocuments(Class<?> type) {
    for (JsonBinding<?> binding : createBindings(type)) {
      RecordDecoder<?> decoder = RecordDecoder.tryCreate(type, binding.createInspector());
      for (int seed = 0; seed < SEED_COUNT / 5; seed++) {
        byte[] json = new DocumentGenerator(seed, 0).generateDocument(type);
        assertThat(compareResults(decoder, binding, json, seed))
            .as("seed %d: %s", seed, new String(json, UTF_8))
            .isTrue();
      }
    }
  }

  @ParameterizedTest
  @ValueSource(classes = {Flat.class, Scalars.class, Single.class, Nested.class})
  void returnsOnlyResultsOfMapper(Class<?> type) {
    for (JsonBinding<?> binding : createBindings(type)) {
      int acceptedCount = fuzzDecoder(type, binding, SEED_COUNT);
      assertThat(acceptedCount).isBetween(SEED_COUNT / 2, SEED_COUNT * MUTATIONS_PER_SEED);
    }
  }

  @Test
  void matchesMapperWithAnyFeatureInverted() throws Exception {
    List<JsonBinding<?>> bindings = new ArrayList<>();
    record Root(Scalars scalars, Nested nested) {}
    for (Class<?> family : findFeatureFamilies()) {
      for (Object feature : family.getEnumConstants()) {
        bindings.add(createInvertedBinding(Root.class, (Enum<?>) feature));
      }
    }
    assertThat(
            bindings.stream()
                .filter(binding -> fuzzDecoder(Root.class, binding, SEED_COUNT / 15) > 0))
        .hasSizeGreaterThan(25);
  }

  @Test
  void declinesEveryFeatureThatIsNotAllowed() throws Exception {
    for (Class<?> family : findFeatureFamilies()) {
      for (Object constant : family.getEnumConstants()) {
        Enum<?> feature = (Enum<?>) constant;
        if (!StandardBindings.FEATURES.contains(feature.name())) {
          MapperInspector mapper = createInvertedBinding(Single.class, feature).createInspector();
          assertThat(RecordDecoder.tryCreate(Single.class, mapper)).as("%s", feature).isNull();
        }
      }
    }
  }

  /** Searches the jars, so that a family that a new Jackson version adds is tested too. */
  private static List<Class<?>> findFeatureFamilies() throws Exception {
    List<Class<?>> families = new ArrayList<>();
    for (Class<?> anchor :
        List.of(
            JsonFactory.class,
            JsonMapper.class,
            tools.jackson.core.JsonParser.class,
            tools.jackson.databind.ObjectMapper.class)) {
      try (JarFile jar =
          new JarFile(
              new File(anchor.getProtectionDomain().getCodeSource().getLocation().toURI()))) {
        for (String name : jar.stream().map(JarEntry::getName).toList()) {
          if (name.endsWith("Feature.class")
              && !name.matches(".*(Write|Generator|/Serialization).*")) {
            families.add(Class.forName(name.replace(".class", "").replace('/', '.')));
          }
        }
      }
    }
    return families.stream().filter(Class::isEnum).toList();
  }

  private static JsonBinding<?> createInvertedBinding(Class<?> type, Enum<?> feature)
      throws Exception {
    Class<?> family = feature.getDeclaringClass();
    boolean isJackson3 = family.getName().startsWith("tools.");
    boolean isEnabled = !(boolean) family.getMethod("enabledByDefault").invoke(feature);
    Object builder = isJackson3 ? createJackson3Builder() : createJackson2Builder();
    if (feature instanceof JsonFactory.Feature jackson2) {
      builder = JsonMapper.builder(JsonFactory.builder().configure(jackson2, isEnabled).build());
    } else if (feature instanceof tools.jackson.core.TokenStreamFactory.Feature jackson3) {
      builder =
          tools.jackson.databind.json.JsonMapper.builder(
              tools.jackson.core.json.JsonFactory.builder().configure(jackson3, isEnabled).build());
    } else {
      new Statement(builder, "configure", new Object[] {feature, isEnabled}).execute();
    }
    Object mapper = builder.getClass().getMethod("build").invoke(builder);
    JsonBinding<?> binding =
        isJackson3 ? new Jackson3Binding<>(type, mapper) : new Jackson2Binding<>(type, mapper);
    return binding.withBeanCheck(_ -> {});
  }

  private static List<JsonBinding<?>> createBindings(Class<?> type) {
    return List.of(
        new Jackson2Binding<>(type).withBeanCheck(_ -> {}),
        new Jackson2Binding<>(type, createJackson2Builder().build()).withBeanCheck(_ -> {}),
        new Jackson3Binding<>(type, createJackson3Builder().build()).withBeanCheck(_ -> {}));
  }

  private static JsonMapper.Builder createJackson2Builder() {
    return JsonMapper.builder().addModule(new JavaTimeModule());
  }

  private static tools.jackson.databind.json.JsonMapper.Builder createJackson3Builder() {
    return tools.jackson.databind.json.JsonMapper.builder();
  }

  /** Returns the number of documents that the decoder accepted. */
  private static int fuzzDecoder(Class<?> type, JsonBinding<?> binding, int seedCount) {
    RecordDecoder<?> decoder = RecordDecoder.tryCreate(type, binding.createInspector());
    int acceptedCount = 0;
    for (int seed = 0; decoder != null && seed < seedCount; seed++) {
      DocumentGenerator generator = new DocumentGenerator(seed, 5 * (seed % 4));
      byte[] original = generator.generateDocument(type);
      for (int mutation = 0; mutation <= MUTATIONS_PER_SEED; mutation++) {
        byte[] json = mutation == 0 ? original : generator.mutateDocument(original);
        acceptedCount += compareResults(decoder, binding, json, seed) ? 1 : 0;
      }
    }
    return acceptedCount;
  }

  /** Returns whether the decoder accepted {@code json}. The text form includes iteration order. */
  private static boolean compareResults(
      RecordDecoder<?> decoder, JsonBinding<?> binding, byte[] json, int seed) {
    Object actual = decoder.tryDecode(json);
    if (actual == null) {
      return false;
    }
    try {
      Object expected = binding.readValue(json);
      new EncodingVerifier(actual.getClass(), binding.createInspector(), binding::writeProperty)
          .verifyDocument(json, _ -> true);
      assertThat(actual).isEqualTo(expected).hasToString(expected.toString());
      return true;
    } catch (IOException | AssertionError e) {
      throw new AssertionError(
          "%s, seed %d: %s".formatted(binding.getVersion(), seed, new String(json, UTF_8)), e);
    }
  }
}
