package io.revmirror.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.revmirror.cli.cluster.ClusterLayout;
import io.revmirror.cli.cluster.JavaProcess;
import io.revmirror.client.Mirror;
import io.revmirror.protocol.Endpoint;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs processes that cannot unpack native libraries. */
class HardenedHostTest {
  @TempDir Path directory;

  @Test
  void nodeFailsAtStartWithTheCause() throws IOException {
    assertThat(
            runUntilFailure(
                Main.class,
                "server",
                "--node-id=1",
                "--members=1=127.0.0.1:" + ClusterLayout.findFreeBasePort(),
                "--data-dir=" + directory.resolve("data")))
        .contains(
            "cannot load the native zstd library", directory.resolve("file/absent").toString());
  }

  @Test
  void mirrorFailsAtStartWithTheCause() throws IOException {
    assertThat(
            runUntilFailure(MirrorStarter.class, String.valueOf(ClusterLayout.findFreeBasePort())))
        .contains("cannot load the native zstd library", "-DZstdTempFolder");
  }

  private String runUntilFailure(Class<?> mainClass, String... arguments) throws IOException {
    // Netty creates an absent temporary directory, unless a file is in its path.
    Files.createFile(directory.resolve("file"));
    Path outputFile = directory.resolve("output");
    Process process =
        JavaProcess.createBuilder(
                List.of("-Djava.io.tmpdir=" + directory.resolve("file/absent")),
                mainClass.getName(),
                List.of(arguments))
            .redirectErrorStream(true)
            .redirectOutput(outputFile.toFile())
            .start();
    try {
      assertThat(process.onExit()).succeedsWithin(Duration.ofMinutes(1));
      assertThat(process.exitValue()).isEqualTo(1);
    } finally {
      process.destroyForcibly();
    }
    return Files.readString(outputFile);
  }

  /** Starts a mirror of the loopback port in its argument. */
  public static final class MirrorStarter {
    private MirrorStarter() {}

    public static void main(String[] arguments) {
      Mirror.builder()
          .endpoints(List.of(new Endpoint("127.0.0.1", Integer.parseInt(arguments[0]))))
          .start()
          .close();
    }
  }
}
