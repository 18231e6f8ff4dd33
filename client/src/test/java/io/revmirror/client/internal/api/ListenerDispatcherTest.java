package io.revmirror.client.internal.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.revmirror.client.ChangeListener;
import io.revmirror.client.CommitEvent;
import io.revmirror.client.RejectedException;
import io.revmirror.client.Table;
import io.revmirror.client.internal.read.ScopeCheck;
import io.revmirror.engine.batch.ChangeBatchBuilder;
import io.revmirror.engine.model.IndexCatalog;
import io.revmirror.engine.model.TransactionId;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class ListenerDispatcherTest implements ChangeListener {
  private final List<String> events = new ArrayList<>();
  private final Queue<Runnable> tasks = new ArrayDeque<>();

  private final ListenerDispatcher dispatcher =
      new ListenerDispatcher(this, tasks::add, ScopeCheck.UNRESTRICTED);
  private Consumer<CommitEvent> commitAction = _ -> {};
  private int failingReloadCount;
  private long lastRevision;

  @Override
  public void onCommit(CommitEvent event) {
    events.add("commit " + event.getRevision());
    commitAction.accept(event);
  }

  @Override
  public void onReload(long revision) {
    events.add("reload " + revision);
    if (failingReloadCount-- > 0) {
      throw new IllegalStateException("the reload failed");
    }
  }

  @Test
  void firstCallIsOneReloadEvenWithoutACommit() {
    lastRevision = 7;
    dispatcher.onReady(7);
    tasks.remove().run();
    assertThat(events).containsExactly("reload 7");
    addCommits(1, new byte[1]);
    dispatcher.onReady(8);
    tasks.remove().run();
    assertThat(events).containsExactly("reload 7", "commit 8");
  }

  @Test
  void overflowCollapsesIntoOneReloadWithoutAGap() {
    addCommits(34, new byte[(int) (ListenerDispatcher.MAX_QUEUED_BYTES / 32)]);
    assertThat(events).isEmpty();
    tasks.remove().run();
    assertThat(events).containsExactly("reload 32", "commit 33", "commit 34");
  }

  @Test
  void failedCommitIsFollowedByReloadsUntilOneSucceeds() {
    commitAction = event -> assertThat(event.getRevision()).isNotEqualTo(2);
    dispatcher.onReady(0);
    tasks.remove().run();
    failingReloadCount = 1;
    addCommits(3, new byte[1]);
    tasks.remove().run();
    addCommits(1, new byte[1]);
    assertThat(tasks).isEmpty();
    runRetry();
    assertThat(events)
        .containsExactly("reload 0", "commit 1", "commit 2", "reload 3", "reload 3", "commit 4");
  }

  @Test
  void caughtDecodeFailureIsFollowedByAReload() {
    List<Throwable> failures = new ArrayList<>();
    commitAction =
        event -> failures.add(catchThrowable(() -> event.getChanges(Table.ofJson("", Long.class))));
    addCommits(1, new byte[] {'{'});
    tasks.remove().run();
    assertThat(failures).singleElement().isInstanceOf(RejectedException.class);
    assertThat(events).containsExactly("reload 0", "commit 1", "reload 1");
  }

  @Test
  void decodeFailureAfterTheCallbackIsFollowedByOneReload() {
    List<CommitEvent> commits = new ArrayList<>();
    commitAction = commits::add;
    addCommits(1, new byte[] {'{'});
    tasks.remove().run();
    for (int attempt = 0; attempt < 2; attempt++) {
      assertThat(catchThrowable(() -> commits.getFirst().getChanges(Table.ofJson("", Long.class))))
          .isInstanceOf(RejectedException.class);
      dispatcher.onTick();
      while (!tasks.isEmpty()) {
        tasks.remove().run();
      }
      assertThat(events).containsExactly("reload 0", "commit 1", "reload 1");
    }
  }

  @Test
  void eachCallOfGetChangesReturnsCopies() {
    List<CommitEvent> commits = new ArrayList<>();
    commitAction = commits::add;
    addCommits(1, new byte[] {2});
    tasks.remove().run();
    var first = commits.getFirst().getChanges(Table.RAW).getFirst();
    first.rawKey()[0] = 0;
    first.row().orElseThrow().rawKey()[0] = 0;
    first.row().orElseThrow().value()[0] = 0;

    var second = commits.getFirst().getChanges(Table.RAW).getFirst();
    assertThat(second.rawKey()).containsExactly(1);
    assertThat(second.row().orElseThrow().rawKey()).containsExactly(1);
    assertThat(second.row().orElseThrow().value()).containsExactly(2);
  }

  @Test
  void droppedTaskIsSubmittedAgain() {
    addCommits(2, new byte[1]);
    tasks.clear();
    runRetry();
    assertThat(events).containsExactly("reload 0", "commit 1", "commit 2");
  }

  private void runRetry() {
    for (int tick = 0; tick < ListenerDispatcher.RETRY_DELAY_TICKS; tick++) {
      dispatcher.onTick();
    }
    tasks.remove().run();
  }

  private void addCommits(int commitCount, byte[] value) {
    for (int index = 0; index < commitCount; index++) {
      ChangeBatchBuilder builder = new ChangeBatchBuilder(lastRevision++, 0);
      builder.beginCommit(TransactionId.NONE);
      builder.putRow(new byte[] {1}, value, 1, 1);
      builder.endCommit();
      dispatcher.onBatch(builder.build(new byte[0]), IndexCatalog.EMPTY);
    }
  }
}
