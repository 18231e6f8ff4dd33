package io.revmirror.systemtests.client;

import static io.revmirror.systemtests.client.ClientFixture.TEXT;
import static io.revmirror.systemtests.client.ClientFixture.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.awaitility.Awaitility.await;

import io.revmirror.client.BulkWriter;
import io.revmirror.client.Mirror;
import io.revmirror.client.OutcomeUnknownException;
import io.revmirror.client.internal.api.DefaultClientProvider;
import io.revmirror.client.internal.commit.CommitSender;
import io.revmirror.protocol.Endpoint;
import io.revmirror.protocol.commit.CommitRequest;
import io.revmirror.protocol.runtime.Connection;
import io.revmirror.protocol.runtime.ConnectionHandler;
import io.revmirror.protocol.runtime.Environment;
import io.revmirror.protocol.runtime.EventLoop;
import io.revmirror.systemtests.ForwardingEnvironment;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.Map;
import java.util.Queue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Injects an {@link Error} into the thread that starts a transaction. */
class TransactionStartErrorTest {
  private volatile Runnable submissionListener = () -> {};

  @Test
  void bulkWriterListsACommitThatWasSentBeforeTheError(@TempDir Path directory) throws IOException {
    try (ClientFixture fixture = new ClientFixture(directory, 1)) {
      Environment environment = new SubmissionEnvironment(fixture.interceptedEnvironment);
      Mirror mirror =
          fixture.connectMirror(
              builder -> builder.provider(new DefaultClientProvider(environment)));
      mirror.put(TEXT, "key", "opens the session");
      Queue<CommitRequest> withheld = fixture.interceptedEnvironment.withholdCommits();
      submissionListener =
          () -> {
            await().atMost(TIMEOUT).until(() -> !withheld.isEmpty());
            fixture.interceptedEnvironment.advanceClock(TIMEOUT);
            // JUnit aborts the whole run if an OutOfMemoryError leaves a test.
            throw new InternalError("injected");
          };
      BulkWriter writer = mirror.openBulkWriter();
      writer.put(TEXT, "key", "value");

      Throwable failure = catchThrowable(writer::close);

      assertThat(writer.getUnresolvedTransactionIds())
          .containsExactly(withheld.element().transactionId());
      assertThat(failure).isInstanceOf(OutcomeUnknownException.class);
      assertThat(writer.getSavedCount()).isZero();
    }
  }

  /** Runs {@code submissionListener} on a thread that has just queued an attempt on a loop. */
  private final class SubmissionEnvironment extends ForwardingEnvironment {
    private final Map<EventLoop, EventLoop> loopsByProxy =
        Collections.synchronizedMap(new IdentityHashMap<>());

    SubmissionEnvironment(Environment delegate) {
      super(delegate);
    }

    @Override
    public EventLoop createEventLoop(String name) {
      EventLoop loop = super.createEventLoop(name);
      EventLoop proxy =
          (EventLoop)
              Proxy.newProxyInstance(
                  EventLoop.class.getClassLoader(),
                  new Class<?>[] {EventLoop.class},
                  (_, method, arguments) -> {
                    Object result = method.invoke(loop, arguments);
                    if (method.getName().equals("execute")
                        && !loop.isInEventLoop()
                        && isCalledBySender()) {
                      submissionListener.run();
                    }
                    return result;
                  });
      loopsByProxy.put(proxy, loop);
      return proxy;
    }

    @Override
    public Connection connect(Endpoint endpoint, EventLoop loop, ConnectionHandler handler) {
      return super.connect(endpoint, loopsByProxy.get(loop), handler);
    }

    private static boolean isCalledBySender() {
      return StackWalker.getInstance()
          .walk(
              frames ->
                  frames.anyMatch(
                      frame ->
                          frame.getClassName().equals(CommitSender.class.getName())
                              && frame.getMethodName().equals("submitAttempt")));
    }
  }
}
