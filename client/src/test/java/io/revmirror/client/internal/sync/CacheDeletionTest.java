package io.revmirror.client.internal.sync;

import static org.assertj.core.api.Assertions.assertThat;

import io.revmirror.client.internal.ScriptedCluster;
import io.revmirror.engine.compress.CompressionPolicy;
import io.revmirror.engine.disk.Disk;
import io.revmirror.engine.model.Scope;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CacheDeletionTest {
  private static final Path CACHE_DIRECTORY = Path.of("/cache");

  @AutoClose private final ScriptedCluster cluster = new ScriptedCluster(3);
  private final Disk disk = cluster.context.getEnvironment().getDisk();

  @ParameterizedTest
  @ValueSource(strings = {"", ".snapshot", ".log"})
  void idleMirrorReplacesDeletedFiles(String deletedSuffix) throws IOException {
    var _ =
        new MirrorSync(
            cluster.context,
            cluster.connections,
            new RetainedState(
                new LoadOptions(Scope.ALL, CACHE_DIRECTORY, null, CompressionPolicy.DEFAULT)));
    cluster.commitRow();
    cluster.startClient();
    assertCacheIsComplete();

    for (String name : disk.listNames(CACHE_DIRECTORY)) {
      if (name.endsWith(deletedSuffix)) {
        disk.delete(CACHE_DIRECTORY.resolve(name));
      }
    }
    cluster.scheduler.runForMillis(65_000);

    assertCacheIsComplete();
  }

  private void assertCacheIsComplete() throws IOException {
    assertThat(disk.listNames(CACHE_DIRECTORY))
        .contains("mirror.snapshot")
        .anyMatch(name -> name.endsWith(".log"));
  }
}
