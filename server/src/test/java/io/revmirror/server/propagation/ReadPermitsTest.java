package io.revmirror.server.propagation;

import static org.assertj.core.api.Assertions.assertThat;

import io.revmirror.protocol.propagation.MinRevisionReport;
import io.revmirror.server.commit.ManualRuntime;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ReadPermitsTest {
  private static final long HOLDER_ID = 7;

  private final ManualRuntime runtime = new ManualRuntime();
  private final ReadPermits permits = new ReadPermits(runtime, runtime::nanoTime);
  private final List<String> requests = new ArrayList<>();
  private final List<Long> confirmedRevisions = new ArrayList<>();
  private final MinRevisionChannel stream = revision -> requests.add("stream " + revision);
  private final MinRevisionChannel control = revision -> requests.add("control " + revision);

  @Test
  void mirrorWithoutReportsIsWaitedForDespiteLaterProbes() {
    permits.recordProbe(stream);
    startWaiter(5);
    for (int count = 0; count < 20; count++) {
      permits.recordProbe(stream);
      runtime.advanceTime(Duration.ofMillis(100));
    }
    assertThat(confirmedRevisions).isEmpty();
    runtime.advanceTime(Duration.ofMillis(60));
    assertThat(confirmedRevisions).containsExactly(5L);
  }

  @Test
  void concurrentWaitersShareRequests() {
    connectMirror();
    List.of(5L, 6L, 7L).forEach(this::startWaiter);
    reportMinRevision(stream, "mirror", 5);
    assertThat(confirmedRevisions).containsExactly(5L);
    reportMinRevision(stream, "mirror", 9);
    startWaiter(8);
    assertThat(confirmedRevisions).containsExactly(5L, 6L, 7L, 8L);
    assertThat(requests).containsExactly("stream 5", "stream 7");
  }

  @Test
  void requestMovesToAnotherChannelWhenOverdueOrClosed() {
    connectMirror();
    startWaiter(5);
    runtime.advanceTime(Duration.ofMillis(300));
    permits.removeChannel(control);
    runtime.advanceTime(Duration.ZERO);
    assertThat(requests).containsExactly("stream 5", "control 5", "stream 5");
  }

  @Test
  void anotherIdentityCannotReportForTheHolder() {
    connectMirror();
    startWaiter(5);
    reportMinRevision(_ -> {}, "other", 5);
    assertThat(confirmedRevisions).isEmpty();
  }

  private void connectMirror() {
    reportMinRevision(control, "mirror", 0);
    reportMinRevision(stream, "mirror", 0);
    permits.recordProbe(stream);
  }

  private void reportMinRevision(MinRevisionChannel channel, String identityName, long revision) {
    permits.recordReport(channel, identityName, new MinRevisionReport(HOLDER_ID, revision));
    runtime.advanceTime(Duration.ZERO);
  }

  private void startWaiter(long revision) {
    runtime.execute(() -> permits.waitForHolders(revision, () -> confirmedRevisions.add(revision)));
    runtime.advanceTime(Duration.ZERO);
  }
}
