package io.revmirror.client.internal.commit;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class SendWindowTest {
  private final SendWindow window = new SendWindow(100);
  private final List<String> events = new ArrayList<>();

  @Test
  void startsCallsInOrderAndNeverOneThatWasRefused() {
    addCall("oversized", 500, 10);
    addCall("overdue", 60, 10);
    addCall("second", 60, 20);
    addCall("third", 60, 20);
    addCall("waiting", 60, 20);
    window.refuseOverdueCalls(10);
    window.releaseBytes(500);
    assertThat(events)
        .containsExactly("start oversized", "refuse overdue", "start second", "start third");
  }

  @Test
  void callsThatFailAtOnceDoNotOverflowTheStack() {
    window.reserveBytes(100);
    for (int index = 0; index < 100_000; index++) {
      window.addCall(100, 10, () -> window.releaseBytes(100), () -> {});
    }
    addCall("last", 100, 10);
    window.releaseBytes(100);
    assertThat(events).containsExactly("start last");
  }

  private void addCall(String name, long byteCount, long refusalNanos) {
    window.addCall(
        byteCount,
        refusalNanos,
        () -> events.add("start " + name),
        () -> events.add("refuse " + name));
  }
}
