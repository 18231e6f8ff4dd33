package io.revmirror.etcd.call;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.Context;
import io.grpc.Deadline;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http2.Http2ConnectionHandler;
import io.netty.handler.codec.http2.Http2ConnectionHandlerBuilder;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2FrameAdapter;
import io.revmirror.engine.ExpectedFailure;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Runs on a simulated clock. Every write has a timeout of 2 s. */
class WriteGateTest {
  private static final long TIMEOUT_MILLIS = 2000;

  private long nowMillis;
  private final Deadline.Ticker ticker =
      new Deadline.Ticker() {
        @Override
        public long nanoTime() {
          return MILLISECONDS.toNanos(nowMillis);
        }
      };
  private final Http2ConnectionHandler handler =
      new Http2ConnectionHandlerBuilder().frameListener(new Http2FrameAdapter()).build();
  private final EmbeddedChannel channel = new EmbeddedChannel(handler);
  private final ChannelHandlerContext context = channel.pipeline().context(handler);
  private final WriteGate gate = new WriteGate(context, handler, ticker);
  private Context.CancellableContext callContext;

  @AfterEach
  void closeChannel() {
    channel.finishAndReleaseAll();
  }

  @Test
  void delayedWriteOfABusyConnectionExpiresWithItsClient() throws Http2Exception {
    assertThat(getDeadlineMillis(admitWriteAfterGap(1200))).isEqualTo(TIMEOUT_MILLIS);
  }

  @Test
  void writeAfterAShortPauseGetsItsWholeTimeoutWhileItsClientWaits() throws Http2Exception {
    CompletableFuture<WriteAdmission> renewed = renewAtDeadline(admitWriteAfterGap(1200));
    assertThat(renewed).isNotDone();

    acknowledgePing();

    assertThat(getDeadlineMillis(renewed)).isEqualTo(1200 + TIMEOUT_MILLIS);
    assertThat(renewed.resultNow().renewal()).isNull();
  }

  @Test
  void canceledWriteIsNotRenewed() throws Http2Exception {
    CompletableFuture<WriteAdmission> renewed = renewAtDeadline(admitWriteAfterGap(1200));

    callContext.cancel(null);
    acknowledgePing();

    assertThat(renewed).isCompletedExceptionally();
  }

  @Test
  void writeShortlyAfterAPingHasAFinalDeadline() throws Http2Exception {
    assertThat(admitWriteAfterGap(900).resultNow().renewal()).isNull();
  }

  @Test
  void firstWriteAfterAShortStallExpiresWithItsClient() throws Http2Exception {
    CompletableFuture<WriteAdmission> admission = admitFirstWriteAfterStall(500);

    assertThat(getDeadlineMillis(admission)).isEqualTo(TIMEOUT_MILLIS);
  }

  @Test
  void onlyAPingThatIsOverdueByAQuarterOfTheTimeoutShowsAStall() throws Http2Exception {
    admitWriteAfterGap(0).join();
    nowMillis = 60_000;
    assertThat(gate.isStalled(gate.recordArrival(), createCallContext())).isFalse();
    gate.sendPeriodicPing(ticker.nanoTime());
    nowMillis += 500;
    assertThat(gate.isStalled(gate.recordArrival(), createCallContext())).isFalse();
    nowMillis += 1;
    assertThat(gate.isStalled(gate.recordArrival(), createCallContext())).isTrue();
    assertThat(gate.isStalled(gate.recordArrival(), Context.ROOT)).isFalse();
  }

  @Test
  void callThatFollowsTheEndOfAStallByARoundTripCountsAsUndelayed() throws Http2Exception {
    gate.setPingIntervalNanos(MILLISECONDS.toNanos(250));
    for (; nowMillis < 2000; nowMillis += 250) {
      gate.sendPeriodicPing(ticker.nanoTime());
    }
    acknowledgePing();
    assertThat(gate.recordArrival().estimateSendNanos(true)).isLessThan(ticker.nanoTime());

    acknowledgePing();

    assertThat(gate.recordArrival().estimateSendNanos(true)).isGreaterThan(ticker.nanoTime());
  }

  @Test
  void clientThatReadsOnlyDuringCallsGetsItsWholeTimeout() throws Http2Exception {
    for (int callCount = 0; callCount < 2; callCount++) {
      gate.sendPeriodicPing(ticker.nanoTime());
      nowMillis += 60_000;
      acknowledgePing();
    }
    CompletableFuture<WriteAdmission> admission = receiveWrite();
    acknowledgePing();

    assertThat(getDeadlineMillis(admission)).isEqualTo(nowMillis + TIMEOUT_MILLIS);
  }

  /** {@link Http2Call} does not refuse a large write, or one of an unknown library. */
  @Test
  void delayedWriteThatCannotBeRepeatedExpiresWithItsClient() throws Http2Exception {
    long deadlineMillis = getDeadlineMillis(admitFirstWriteAfterStall(1200));

    ExpectedFailure.assertFails(
        "2700L", () -> assertThat(deadlineMillis).isLessThanOrEqualTo(TIMEOUT_MILLIS));
  }

  /** The round trip is 1,200 ms, so the reply must leave by 1,400 ms. */
  @Test
  void firstWriteSucceedsIfTheRoundTripExceedsHalfItsTimeout() {
    nowMillis = 600;
    CompletableFuture<WriteAdmission> admission = receiveWrite();
    nowMillis = 1400;
    channel.runPendingTasks();

    ExpectedFailure.assertFails("to be done", () -> assertThat(admission).isDone());
  }

  /** Admits one write at 0 ms, and returns the admission of a second one at {@code gapMillis}. */
  private CompletableFuture<WriteAdmission> admitWriteAfterGap(long gapMillis)
      throws Http2Exception {
    CompletableFuture<WriteAdmission> first = receiveWrite();
    acknowledgePing();
    assertThat(first).isCompleted();
    nowMillis = gapMillis;
    CompletableFuture<WriteAdmission> second = receiveWrite();
    acknowledgePing();
    return second;
  }

  /** The client connects and sends the write at 0 ms, and it arrives at {@code stallMillis}. */
  private CompletableFuture<WriteAdmission> admitFirstWriteAfterStall(long stallMillis)
      throws Http2Exception {
    gate.sendPeriodicPing(0);
    nowMillis = stallMillis;
    CompletableFuture<WriteAdmission> admission = receiveWrite();
    acknowledgePing();
    acknowledgePing();
    return admission;
  }

  private CompletableFuture<WriteAdmission> renewAtDeadline(
      CompletableFuture<WriteAdmission> admission) {
    nowMillis = getDeadlineMillis(admission);
    CompletableFuture<WriteAdmission> renewed = admission.resultNow().renewal().get();
    channel.runPendingTasks();
    return renewed;
  }

  private CompletableFuture<WriteAdmission> receiveWrite() {
    callContext = createCallContext();
    return gate.admitWrite(gate.recordArrival(), callContext);
  }

  private Context.CancellableContext createCallContext() {
    channel.freezeTime(); // The timer of the deadline must not fire.
    return Context.ROOT.withDeadline(
        Deadline.after(TIMEOUT_MILLIS, MILLISECONDS, ticker), channel.eventLoop());
  }

  private void acknowledgePing() throws Http2Exception {
    gate.onPingAckRead(context, WriteGate.PING_PAYLOAD);
    channel.runPendingTasks();
  }

  private long getDeadlineMillis(CompletableFuture<WriteAdmission> admission) {
    return nowMillis + admission.resultNow().deadline().timeRemaining(MILLISECONDS);
  }
}
