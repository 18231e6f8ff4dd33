package io.revmirror.client.internal.sync;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatNoException;

import io.revmirror.client.internal.ScriptedCluster;
import io.revmirror.engine.compress.CompressionPolicy;
import io.revmirror.engine.model.Scope;
import io.revmirror.testkit.SimulatedProcess;
import java.nio.file.Path;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class CacheLockTest {
  private static final Path CACHE_DIRECTORY = Path.of("/cache");
  private static final Path LOCK_PATH = CACHE_DIRECTORY.resolve("mirror.lock");

  @AutoClose private final ScriptedCluster cluster = new ScriptedCluster(3);
  private final SimulatedProcess process = (SimulatedProcess) cluster.context.getEnvironment();

  @Test
  void restartDuringADiskStallReleasesTheLockWithoutTheEventLoop() {
    var _ =
        new MirrorSync(
            cluster.context,
            cluster.connections,
            new RetainedState(
                new LoadOptions(Scope.ALL, CACHE_DIRECTORY, null, CompressionPolicy.DEFAULT)));
    cluster.commitRow();
    cluster.startClient();
    assertThatIOException().isThrownBy(() -> process.getDisk().acquireLock(LOCK_PATH));
    process.stallWorkersFor(SECONDS.toNanos(5));

    cluster.context.closeAfterFailure();
    cluster.runTwoTicks();
    // closeAfterFailure does this if the context owns its environment.
    cluster.context.getLoop().close();
    cluster.scheduler.runForMillis(60_000);

    assertThatNoException().isThrownBy(() -> process.getDisk().acquireLock(LOCK_PATH).close());
  }
}
