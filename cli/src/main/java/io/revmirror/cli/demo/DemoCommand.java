package io.revmirror.cli.demo;

import static io.revmirror.cli.demo.DemoMirror.BY_SUBJECT;
import static io.revmirror.cli.demo.DemoMirror.PERMISSIONS;
import static io.revmirror.cli.demo.DemoMirror.SUBJECT;

import io.revmirror.cli.command.ShutdownDelay;
import io.revmirror.cli.command.Subcommand;
import io.revmirror.cli.demo.DemoMirror.Observation;
import io.revmirror.cli.demo.DemoMirror.Permission;
import io.revmirror.client.BulkWriter;
import io.revmirror.client.StoreClient;
import io.revmirror.engine.model.IndexField;
import io.revmirror.engine.model.IndexSpec;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;

/** Revokes a permission before and after a leader failure, and reports what each mirror saw. */
@Command(name = "demo", description = "Show revocations reaching mirrors across a leader failure.")
public final class DemoCommand extends Subcommand {
  private static final int NODE_COUNT = 5;
  private static final int MIRROR_COUNT = 3;
  private static final int SUBJECT_COUNT = 30_000;
  private static final List<String> DEVICES = List.of("truck-17", "truck-18", "truck-19");

  private final List<Observation> allObservations = new ArrayList<>();

  @Override
  protected void run() throws IOException {
    printStep("Starting %d store nodes...".formatted(NODE_COUNT));
    try (DemoFleet fleet = DemoFleet.create(NODE_COUNT)) {
      fleet.getCluster().startAll();
      fleet.getCluster().waitUntilReady();
      try (StoreClient writer =
          StoreClient.builder().endpoints(fleet.getCluster().getEndpoints()).connect()) {
        loadPermissions(writer);
        runScenario(fleet, writer);
      }
    } finally {
      // A signal also ends the child processes. Report CLOSED instead of their failure.
      ShutdownDelay.markOutputComplete();
    }
    printResult(
        Map.of("observations", allObservations), "\nStopped all processes and removed their data.");
  }

  private void loadPermissions(StoreClient writer) {
    writer.createIndex(
        IndexSpec.of(BY_SUBJECT.getName(), "permissions/", IndexField.ofJson("/subject")));
    writer.waitForIndex(BY_SUBJECT.getName(), Duration.ofMinutes(1));
    try (BulkWriter bulk = writer.openBulkWriter()) {
      for (int index = 0; index < SUBJECT_COUNT; index++) {
        for (String device : DEVICES.subList(1, DEVICES.size())) {
          String subject = "driver-" + index;
          bulk.put(PERMISSIONS, toKey(subject, device), new Permission(subject, device));
        }
      }
      bulk.flush();
      printStep(
          "A direct writer saved %,d permissions; the store indexed them by subject."
              .formatted(bulk.getSavedCount()));
    }
  }

  private void runScenario(DemoFleet fleet, StoreClient writer) throws IOException {
    printStep("Starting %d mirror processes...".formatted(MIRROR_COUNT));
    fleet.startMirrors(MIRROR_COUNT);

    String grantedDevice = DEVICES.getFirst();
    printStep("%nThe direct writer grants %s access to %s.".formatted(SUBJECT, grantedDevice));
    long startNanos = System.nanoTime();
    long revision =
        writer
            .put(PERMISSIONS, toKey(SUBJECT, grantedDevice), new Permission(SUBJECT, grantedDevice))
            .revision();
    reportCommit(fleet, revision, startNanos);

    printStep("%nIt revokes %s.".formatted(DEVICES.get(1)));
    revokePermission(fleet, writer, DEVICES.get(1));

    int leaderId = fleet.getCluster().waitForLeader();
    printStep(
        "%nKilling the leader, node %d, and revoking %s at once."
            .formatted(leaderId, DEVICES.get(2)));
    fleet.getCluster().killNode(leaderId);
    revokePermission(fleet, writer, DEVICES.get(2));
    printStep("Node %d is the new leader.".formatted(fleet.getCluster().waitForLeader()));
  }

  private void revokePermission(DemoFleet fleet, StoreClient writer, String device)
      throws IOException {
    long startNanos = System.nanoTime();
    reportCommit(fleet, writer.delete(PERMISSIONS, toKey(SUBJECT, device)).revision(), startNanos);
  }

  private void reportCommit(DemoFleet fleet, long revision, long startNanos) throws IOException {
    long savedNanos = System.nanoTime();
    printStep(
        "  saved as revision %d after %.1f ms"
            .formatted(revision, (savedNanos - startNanos) / 1e6));
    List<Observation> observations = fleet.observeRevision(revision);
    allObservations.addAll(observations);
    for (int index = 0; index < observations.size(); index++) {
      Observation observation = observations.get(index);
      printStep(
          "  mirror %d showed revision %d after %.1f ms: %s may use %s (%d reloads)"
              .formatted(
                  index + 1,
                  observation.revision(),
                  (observation.visibleNanos() - startNanos) / 1e6,
                  SUBJECT,
                  observation.devices(),
                  observation.reloadCount()));
    }
  }

  private void printStep(String text) {
    (getInvocation().isJson() ? getErrorOutput() : getOutput()).println(text);
    ShutdownDelay.markOutputComplete();
  }

  private static String toKey(String subject, String device) {
    return device + "/" + subject;
  }
}
