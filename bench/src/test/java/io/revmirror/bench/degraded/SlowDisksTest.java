package io.revmirror.bench.degraded;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.revmirror.bench.system.Processes;
import io.revmirror.bench.system.Timing;
import io.revmirror.cli.cluster.JavaProcess;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SlowDisksTest {
  /** Prints the duration of one sync in milliseconds for each byte of its input. */
  static final class SyncingProcess {
    public static void main(String[] arguments) throws IOException {
      try (FileChannel channel = FileChannel.open(Path.of(arguments[0]))) {
        while (System.in.read() >= 0) {
          long startNanos = System.nanoTime();
          channel.force(false);
          System.out.println(Timing.toMillis(System.nanoTime() - startNanos));
        }
      }
    }
  }

  @Test
  void syncOfChildProcessTakesAtLeastTheDelay(@TempDir Path directory) throws Exception {
    Process process =
        JavaProcess.createBuilder(
                List.of(), SyncingProcess.class.getName(), List.of(directory.toString()))
            .start();
    try (SlowDisks disks = new SlowDisks()) {
      // A JVM accepts an agent only once it has started.
      measureSyncMillis(process);
      disks.loadAgent(process.toHandle());
      disks.setSyncDelay(process.toHandle(), 300);

      assertThat(measureSyncMillis(process)).isGreaterThanOrEqualTo(300);
    } finally {
      Processes.killProcess(process.toHandle());
    }
  }

  private static double measureSyncMillis(Process process) throws IOException {
    process.getOutputStream().write(0);
    process.getOutputStream().flush();
    return Double.parseDouble(process.inputReader(UTF_8).readLine());
  }
}
