package io.revmirror.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.revmirror.engine.batch.ChangeBatchBuilder;
import io.revmirror.engine.model.TransactionId;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.junit.jupiter.api.Test;

class ListenerDispatcherTest implements ChangeListener {
  private final List<String> events = new ArrayList<>();
  private final Queue<Runnable> tasks = new ArrayDeque<>();
  private final ListenerDispatcher dispatcher = new ListenerDispatcher(this, tasks::add);

  @Override
  public void onCommit(CommitEvent event) {
    events.add("commit " + event.getRevision());
    throw new IllegalStateException("a failure that must not stop later deliveries");
  }

  @Override
  public void onReload(long revision) {
    events.add("reload " + revision);
  }

  @Test
  void overflowCollapsesIntoOneReloadWithoutAGap() {
    byte[] value = new byte[(int) (ListenerDispatcher.MAX_QUEUED_BYTES / 32)];
    for (int baseRevision = 0; baseRevision < 34; baseRevision++) {
      ChangeBatchBuilder builder = new ChangeBatchBuilder(baseRevision, 0);
      builder.beginCommit(TransactionId.NONE);
      builder.putRow(new byte[] {1}, value, 1, 1);
      builder.endCommit();
      dispatcher.onBatch(builder.build(new byte[0]));
    }
    assertThat(events).isEmpty();

    tasks.remove().run();
    assertThat(events).containsExactly("reload 32", "commit 33", "commit 34");
  }
}
