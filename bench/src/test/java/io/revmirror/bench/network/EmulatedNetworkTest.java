package io.revmirror.bench.network;

import static org.assertj.core.api.Assertions.assertThat;

import io.revmirror.bench.echo.EchoClient;
import io.revmirror.bench.echo.EchoServer;
import io.revmirror.bench.system.ResourceStack;
import io.revmirror.bench.system.Timing;
import io.revmirror.bench.worker.WorkerRole;
import io.revmirror.protocol.Endpoint;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Asserts only lower bounds of durations, which a loaded machine cannot violate. */
class EmulatedNetworkTest {
  static Stream<LinkConditions> createConditionsOfAtLeast200Millis() {
    return Stream.of(
        LinkConditions.ofDelay(Duration.ofMillis(200)),
        LinkConditions.ofLoss(1),
        LinkConditions.ofBandwidth(40_000));
  }

  @ParameterizedTest
  @MethodSource("createConditionsOfAtLeast200Millis")
  void conditionsOfEitherMachineDelayAnOpenConnection(
      LinkConditions conditions, @TempDir Path directory) throws IOException {
    try (ResourceStack resources = new ResourceStack()) {
      Endpoint server =
          resources
              .addResource(EchoServer.startServer(new Endpoint("127.0.0.1", 0), directory))
              .getEndpoint();
      EmulatedNetwork network = new EmulatedNetwork();
      MachineLink worker = network.getWorkerLink(WorkerRole.MIRROR, 0);
      EchoClient client =
          new EchoClient(
              Endpoint.parseList(
                  network.insertClientProxies(worker, server.toString(), resources)));

      for (MachineLink link : List.of(worker, network.getNodeLink(1))) {
        assertThat(client.measureRoundTripNanos()).isPositive();
        link.setConditions(conditions);
        assertThat(Timing.toMillis(client.measureRoundTripNanos())).isGreaterThanOrEqualTo(200);
        link.setConditions(LinkConditions.HEALTHY);
      }
    }
  }
}
