package io.revmirror.cli.admin;

import static org.assertj.core.api.Assertions.assertThat;

import io.revmirror.cli.admin.StatusDocument.AttachedMirror;
import io.revmirror.protocol.Endpoint;
import io.revmirror.protocol.admin.MirrorStatus;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class StatusDocumentTest {
  @Test
  void listsEachMirrorOnce() {
    AttachedMirror firstStream = createReport(1, "app1", true, 90);
    AttachedMirror secondStream = createReport(2, "app1", true, 95);
    AttachedMirror newestWhileLoading = createReport(3, "app2", false, 10);
    List<AttachedMirror> reports =
        List.of(
            createReport(4, "app2", false, 500),
            newestWhileLoading,
            createReport(5, "app1", false, 5),
            firstStream,
            secondStream);

    assertThat(StatusDocument.mergeReports(reports))
        .containsExactly(firstStream, secondStream, newestWhileLoading);
  }

  @Test
  void dropsTheStreamThatAMirrorHasLeftButKeepsASuspendedMirrorOfTheSameName() {
    AttachedMirror abandoned = createReport(1, "app1", true, 60_000, 7);
    AttachedMirror current = createReport(2, "app1", true, 50, 7);
    AttachedMirror suspended = createReport(3, "app1", true, 60_000, 8);

    assertThat(StatusDocument.mergeReports(List.of(abandoned, current, suspended)))
        .containsExactly(current, suspended);
  }

  @Test
  void countsALargeFleetAndListsItsUnresponsiveMirrorFirst() {
    List<AttachedMirror> mirrors = new ArrayList<>();
    for (int index = 0; index < 1000; index++) {
      MirrorStatus mirror =
          new MirrorStatus(
              "api-" + index,
              new Endpoint("app", 1),
              true,
              "READY",
              9,
              1,
              index == 700 ? 5000 : 0,
              0,
              0,
              index);
      mirrors.add(new AttachedMirror(2 + index % 2, mirror.evaluateAt(9)));
    }

    List<String> lines = StatusText.formatMirrors(mirrors).replaceAll(" +", " ").lines().toList();

    assertThat(lines)
        .hasSize(27)
        .startsWith("NODE STATE MIRRORS", "2 READY 499", "2 UNRESPONSIVE 1", "3 READY 500");
    assertThat(lines.get(7)).startsWith("api-700 ");
  }

  private static AttachedMirror createReport(
      int nodeId, String host, boolean streaming, long probeAgeMillis) {
    return createReport(nodeId, host, streaming, probeAgeMillis, 0);
  }

  private static AttachedMirror createReport(
      int nodeId, String host, boolean streaming, long probeAgeMillis, int mirrorId) {
    return new AttachedMirror(
        nodeId,
        new MirrorStatus(
            "pid-1",
            new Endpoint(host, nodeId),
            streaming,
            "",
            0,
            0,
            probeAgeMillis,
            0,
            0,
            mirrorId));
  }
}
