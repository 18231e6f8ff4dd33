package io.revmirror.bench.plot;

import static org.assertj.core.api.Assertions.assertThat;

import io.revmirror.bench.BenchMain;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PlotCommandTest {
  @Test
  void drawsMediansAndFailedRates(@TempDir Path directory) throws IOException {
    Path sweep =
        Files.writeString(
            directory.resolve("sweep.json"),
            """
        {"phases": [{"rate": 4000, "p99_ms": 1}, {"rate": 4000, "p99_ms": 900}, {"rate": 8000, "p99_ms": 1E+999}]}
        """);
    Path single =
        Files.writeString(directory.resolve("single.json"), "{\"rate\": 4000, \"p99_ms\": 100}");
    Path plot = directory.resolve("plot.svg");

    int exitCode =
        BenchMain.runCommand("plot", "a<b=" + sweep + "," + single, "--output", plot.toString());

    assertThat(exitCode).isZero();
    // 4,000/s at 100 ms is the centre of the plot area, and the failed rate its top right corner.
    assertThat(plot).content().contains("points='355,215 640,50'", "a&lt;b");
  }
}
