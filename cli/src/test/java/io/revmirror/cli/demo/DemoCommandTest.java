package io.revmirror.cli.demo;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import io.revmirror.cli.CommandRun;
import java.util.List;
import org.junit.jupiter.api.Test;

class DemoCommandTest {
  @Test
  void showsEachRevocationOnEveryMirrorAndStopsItsProcesses() {
    JsonNode result = CommandRun.startWithJson(List.of(), "demo").waitForJson(0);

    List<String> devices = result.findValues("devices").stream().map(JsonNode::toString).toList();
    assertThat(devices).hasSize(9);
    assertThat(devices.subList(0, 3)).containsOnly("[\"truck-17\",\"truck-18\",\"truck-19\"]");
    assertThat(devices.subList(3, 6)).containsOnly("[\"truck-17\",\"truck-19\"]");
    assertThat(devices.subList(6, 9)).containsOnly("[\"truck-17\"]");
    assertThat(result.findValuesAsText("reload_count")).containsOnly("0");
    await().untilAsserted(() -> assertThat(ProcessHandle.current().children()).isEmpty());
  }
}
