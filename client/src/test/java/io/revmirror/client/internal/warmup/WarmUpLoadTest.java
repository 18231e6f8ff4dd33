package io.revmirror.client.internal.warmup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.revmirror.protocol.cluster.Hello;
import io.revmirror.protocol.rpc.RpcConnection;
import io.revmirror.protocol.rpc.RpcListener;
import io.revmirror.protocol.runtime.Environment;
import io.revmirror.protocol.runtime.SystemEnvironment;
import java.lang.reflect.Proxy;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class WarmUpLoadTest {
  /** A change of the protocol that the stub lacks would otherwise disable the warm-up silently. */
  @Test
  void stubClusterRepeatsACloseThatRunsOutOfMemory() {
    AtomicInteger closeCount = new AtomicInteger();
    Environment delegate = SystemEnvironment.create(null);
    Environment environment =
        (Environment)
            Proxy.newProxyInstance(
                Environment.class.getClassLoader(),
                new Class<?>[] {Environment.class},
                (_, method, arguments) -> {
                  if (method.getName().equals("close") && closeCount.incrementAndGet() == 1) {
                    throw new OutOfMemoryError("injected");
                  }
                  return method.invoke(delegate, arguments);
                });

    assertThatNoException().isThrownBy(StubCluster.start(environment)::close);

    assertThat(closeCount).hasValue(2);
  }

  @Test
  void commitsAndConflictsContinueAfterEachNodeHasFailed() {
    try (WarmUpLoad load = WarmUpLoad.start()) {
      for (int nodeIndex = 0; nodeIndex < 3; nodeIndex++) {
        load.runRound(WarmUpLoad.FIRST_FAILOVER_ROUND);
        long commitCount = load.getStatistics().commitCount();
        long conflictCount = load.getStatistics().conflictCount();
        while (load.getStatistics().commitCount() < commitCount + 100
            || load.getStatistics().conflictCount() < conflictCount + 10) {
          assertThat(Thread.interrupted()).as("timed out at " + load.getStatistics()).isFalse();
          load.runRound(0);
        }
      }
    }
  }

  @Test
  void mirrorAppliesTheBulkJobWithoutAReload() {
    try (WarmUpLoad load = WarmUpLoad.start()) {
      load.runRound(WarmUpLoad.BULK_JOB_ROUND);
      while (load.getMirrorStatistics().streamBytes() < 1 << 20) {
        assertThat(Thread.interrupted()).as("timed out at " + load.getMirrorStatistics()).isFalse();
        load.runRound(0);
      }
      assertThat(load.getMirrorStatistics().reloadCount()).isZero();
    }
  }

  @Test
  void stubRefusesAnotherClient() {
    try (StubCluster cluster = StubCluster.start();
        Environment environment = SystemEnvironment.create(null)) {
      assertThat(connect(environment, cluster, cluster.getClientName()).getWelcome().nodeId())
          .isEqualTo(1);
      assertThatThrownBy(() -> connect(environment, cluster, "another"))
          .hasMessageContaining("closed before the handshake");
    }
  }

  private static RpcConnection connect(Environment environment, StubCluster cluster, String name) {
    return RpcConnection.connect(
            environment.getNetwork(),
            environment.createEventLoop(name),
            cluster.getEndpoints().getFirst(),
            Hello.forClient(null, name),
            TimeUnit.MINUTES.toNanos(1),
            new RpcListener() {})
        .join();
  }
}
