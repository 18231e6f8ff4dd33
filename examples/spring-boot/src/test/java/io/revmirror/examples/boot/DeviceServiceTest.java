package io.revmirror.examples.boot;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.revmirror.client.Mirror;
import io.revmirror.client.Table;
import io.revmirror.examples.boot.DeviceController.Device;
import io.revmirror.server.embedded.EmbeddedCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.springframework.boot.SpringApplication;
import org.springframework.context.ConfigurableApplicationContext;
import org.springframework.web.client.RestClient;
import tools.jackson.databind.json.JsonMapper;

/** Runs the service on Spring Boot 4 with the packaged client and server jars. */
class DeviceServiceTest {
  private static final Device DEVICE = new Device("acme", 2024);

  @AutoClose private ConfigurableApplicationContext service;
  @AutoClose private EmbeddedCluster store;
  private RestClient http;

  @BeforeEach
  void startService(@TempDir Path directory) throws IOException {
    store = EmbeddedCluster.start(directory, 1);
    service =
        SpringApplication.run(
            DeviceService.class,
            "--server.address=127.0.0.1",
            "--server.port=0",
            "--revmirror.endpoints=" + store.getEndpoints().getFirst());
    http =
        RestClient.create(
            "http://127.0.0.1:" + service.getEnvironment().getProperty("local.server.port"));
    waitForReadinessStatus(200);
    http.put().uri("/devices/truck-17").body(DEVICE).retrieve().toBodilessEntity();
  }

  @Test
  void servesDevicesAndMetrics() {
    assertThat(http.get().uri("/devices/truck-17").retrieve().body(Device.class)).isEqualTo(DEVICE);
    assertThat(getStatus("/devices/truck-18")).isEqualTo(404);
    assertThat(http.get().uri("/actuator/prometheus").retrieve().body(String.class))
        .contains("revmirror_mirror_ready 1.0", "revmirror_mirror_commits_seconds_count 1\n");
  }

  @Test
  void bindsRowsWithTheJackson3MapperOfTheApplication() {
    Table<Device> devices =
        Table.ofJson("devices/", Device.class, service.getBean(JsonMapper.class));
    Mirror mirror = service.getBean(Mirror.class);

    mirror.put(devices, "truck-17", new Device("globex", 2025));

    assertThat(mirror.read(view -> view.get(devices, "truck-17")).value())
        .contains(new Device("globex", 2025));
  }

  @Test
  void isLiveButNotReadyDuringAnOutage() throws IOException {
    store.stopNode(1);
    waitForReadinessStatus(503);
    assertThat(getStatus("/actuator/health/liveness")).isEqualTo(200);
    assertThat(getStatus("/devices/truck-17")).isEqualTo(503);

    store.startNode(1);
    waitForReadinessStatus(200);
    assertThat(getStatus("/devices/truck-17")).isEqualTo(200);
  }

  private void waitForReadinessStatus(int expectedStatus) {
    await()
        .atMost(Duration.ofMinutes(1))
        .until(() -> getStatus("/actuator/health/readiness") == expectedStatus);
  }

  private int getStatus(String path) {
    return http.get().uri(path).exchange((_, response) -> response.getStatusCode().value());
  }
}
