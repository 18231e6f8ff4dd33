package io.revmirror.client.internal.codec.decoder;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.MapperFeature;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.datatype.jsr310.JavaTimeModule;
import io.revmirror.client.internal.codec.JsonBinding;
import io.revmirror.client.internal.codec.jackson2.Jackson2Binding;
import io.revmirror.client.internal.codec.jackson3.Jackson3Binding;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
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
  void matchesMapperWithAnyFeatureInverted() {
    List<JsonBinding<?>> bindings = new ArrayList<>();
    record Root(Scalars scalars, Nested nested) {}
    for (DeserializationFeature feature : DeserializationFeature.values()) {
      var builder = createJackson2Builder().configure(feature, !feature.enabledByDefault());
      bindings.add(new Jackson2Binding<>(Root.class, builder.build()));
    }
    for (MapperFeature feature : MapperFeature.values()) {
      var builder = createJackson2Builder().configure(feature, !feature.enabledByDefault());
      bindings.add(new Jackson2Binding<>(Root.class, builder.build()));
    }
    for (var feature : tools.jackson.databind.DeserializationFeature.values()) {
      var builder = createJackson3Builder().configure(feature, !feature.enabledByDefault());
      bindings.add(new Jackson3Binding<>(Root.class, builder.build()));
    }
    for (var feature : tools.jackson.databind.MapperFeature.values()) {
      var builder = createJackson3Builder().configure(feature, !feature.enabledByDefault());
      bindings.add(new Jackson3Binding<>(Root.class, builder.build()));
    }
    assertThat(
            bindings.stream()
                .filter(binding -> fuzzDecoder(Root.class, binding, SEED_COUNT / 15) > 0))
        .hasSizeGreaterThan(25);
  }

  private static List<JsonBinding<?>> createBindings(Class<?> type) {
    return List.of(
        new Jackson2Binding<>(type),
        new Jackson2Binding<>(type, createJackson2Builder().build()),
        new Jackson3Binding<>(type, createJackson3Builder().build()));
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
      assertThat(actual).isEqualTo(expected).hasToString(expected.toString());
      return true;
    } catch (IOException | AssertionError e) {
      throw new AssertionError(
          "%s, seed %d: %s".formatted(binding.getVersion(), seed, new String(json, UTF_8)), e);
    }
  }
}
