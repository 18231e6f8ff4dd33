package io.revmirror.packaging;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.micrometer.core.instrument.MeterRegistry;
import io.netty.channel.epoll.Epoll;
import io.netty.util.Version;
import io.revmirror.client.Mirror;
import io.revmirror.client.MirrorBuilder;
import io.revmirror.client.RejectedException;
import io.revmirror.client.Row;
import io.revmirror.client.Table;
import io.revmirror.client.admin.AdminClient;
import io.revmirror.client.metrics.MirrorMetrics;
import io.revmirror.engine.model.IndexField;
import io.revmirror.engine.model.IndexSpec;
import io.revmirror.server.embedded.EmbeddedCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.springframework.boot.SpringApplication;
import org.springframework.boot.autoconfigure.EnableAutoConfiguration;
import org.springframework.context.ConfigurableApplicationContext;

/** Uses the packaged jars in an application that has older versions of their libraries. */
class SpringBoot3Test {
  @EnableAutoConfiguration
  static class Application {}

  record Device(@JsonProperty("owner_name") String owner, List<String> tags) {}

  record Event(Instant time) {}

  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  @AutoClose private static Mirror mirror;
  @AutoClose private static EmbeddedCluster store;
  @AutoClose private static ConfigurableApplicationContext application;

  @BeforeAll
  static void startApplication(@TempDir Path directory) throws IOException {
    application =
        SpringApplication.run(Application.class, "--server.address=127.0.0.1", "--server.port=0");
    store = EmbeddedCluster.start(directory, 1);
    mirror = Mirror.builder().endpoints(store.getEndpoints()).connect();
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void bothVersionsOfNettyUseEpoll() {
    assertThat(Version.identify().get("netty-common").artifactVersion()).startsWith("4.1.");
    assertThat(Epoll.unavailabilityCause()).isNull();
    assertThat(io.revmirror.shaded.io.netty.channel.epoll.Epoll.unavailabilityCause()).isNull();
  }

  @Test
  void bindsAndIndexesRowsWithTheJacksonOfTheApplication() {
    Table<String> documents = Table.ofStrings("devices/");
    Device device = new Device("globex", List.of("red"));
    mirror.createIndex(IndexSpec.of("by_owner", "devices/", IndexField.ofJson("/owner_name")));
    mirror.waitForIndex("by_owner", TIMEOUT);
    mirror.put(documents, "invalid", "{\"tags\":{}}");

    for (Table<Device> devices : createTables("devices/", Device.class)) {
      mirror.put(documents, "truck", "{\"owner_name\":\"acme\",\"tags\":[\"red\"],\"unknown\":1}");
      mirror.write(
          transaction ->
              transaction.put(
                  devices,
                  "truck",
                  new Device("globex", transaction.get(devices, "truck").orElseThrow().tags())));

      assertThat(mirror.read(view -> view.find(devices.getIndex("by_owner"), "globex")).value())
          .extracting(Row::value)
          .containsExactly(device);
      assertThat(mirror.read(view -> view.get(documents, "truck")).value())
          .contains("{\"owner_name\":\"globex\",\"tags\":[\"red\"],\"unknown\":1}");
      assertThatThrownBy(() -> mirror.read(view -> view.get(devices, "invalid")))
          .isInstanceOf(RejectedException.class);
    }
  }

  @Test
  void checksSchemasWithTheRelocatedValidator() {
    Table<String> grants = Table.ofStrings("grants/");
    mirror.setSchema("grants/", "{\"format\":\"date-time\",\"pattern\":\"Z$\"}");

    mirror.put(grants, "valid", "\"2030-01-01T00:00:00Z\"");
    assertThatThrownBy(() -> mirror.put(grants, "invalid", "\"Z\""))
        .hasMessageContaining("does not match the date-time pattern");
  }

  @Test
  void checksSchemasWithTheRelocatedUnicodeTables() {
    Table<String> hosts = Table.ofStrings("hosts/");
    mirror.setSchema(
        "hosts/",
        "{\"format\":\"hostname\",\"pattern\":\"^[^\\\\p{Emoji}\\\\p{CWKCF}\\\\p{Bidi_M}\\\\p{scx=Greek}]+$\"}");

    mirror.put(hosts, "valid", "\"xn--bcher-kva\"");
    assertThatThrownBy(() -> mirror.put(hosts, "invalid", "\"xn--a\""))
        .hasMessageContaining("#/format");
  }

  @Test
  void bindsInstants() {
    Event event = new Event(Instant.ofEpochSecond(1_800_000_000, 5));
    for (Table<Event> events : createTables("events/", Event.class)) {
      mirror.put(events, "start", event);
      assertThat(mirror.read(view -> view.get(events, "start")).value()).contains(event);
      mirror.delete(events, "start");
    }
  }

  @Test
  void writesAndLoadsSnapshotsWithTheZstdOfTheApplication(@TempDir Path cacheDirectory) {
    Table<String> texts = Table.ofStrings("texts/");
    String text = "several zstd blocks ".repeat(20_000);
    mirror.put(texts, "large", text);
    try (AdminClient admin = AdminClient.create(store.getEndpoints(), null)) {
      admin.compact(TIMEOUT).join();
    }
    MirrorBuilder builder =
        Mirror.builder().endpoints(store.getEndpoints()).cacheDirectory(cacheDirectory);

    try (Mirror downloaded = builder.connect()) {
      assertThat(downloaded.getStatistics().snapshotBytes()).isPositive();
    }
    try (Mirror cached = builder.connect()) {
      assertThat(cached.getStatistics().snapshotBytes()).isZero();
      assertThat(cached.read(view -> view.get(texts, "large")).value()).contains(text);
    }
  }

  @Test
  void publishesMetricsToTheRegistryOfTheApplication() {
    MeterRegistry registry = application.getBean(MeterRegistry.class);

    new MirrorMetrics(mirror).bindTo(registry);

    assertThat(registry.get("revmirror.mirror.revision").gauge().value()).isPositive();
  }

  private static <T> List<Table<T>> createTables(String prefix, Class<T> type) {
    return List.of(
        Table.ofJson(prefix, type),
        Table.ofJson(prefix, type, application.getBean(ObjectMapper.class)));
  }
}
