package io.revmirror.cli.history;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import io.revmirror.client.history.model.PendingRow;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PlanFileTest {
  @Test
  void failedWriteLeavesNoPlan(@TempDir Path directory) {
    Stream<PendingRow> rows =
        Stream.generate(
            () -> {
              throw new IllegalStateException();
            });

    assertThatIllegalStateException()
        .isThrownBy(() -> PlanFile.writeRows(directory.resolve("plan"), rows));
    assertThat(directory).isEmptyDirectory();
  }
}
