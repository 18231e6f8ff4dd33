package io.revmirror.cli.command;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class OutputFileTest {
  @Test
  void secondOfTwoOverlappingWritersFailsAndLeavesNoFile(@TempDir Path directory)
      throws IOException {
    Path path = directory.resolve("backup");
    try (OutputFile first = new OutputFile(path);
        OutputFile second = new OutputFile(path)) {
      Files.writeString(first.getTemporaryPath(), "first");
      Files.writeString(second.getTemporaryPath(), "second");
      assertThat(path).doesNotExist();
      first.commit();
      assertThatThrownBy(second::commit).isInstanceOf(FileAlreadyExistsException.class);
    }
    assertThat(path).hasContent("first");
    assertThat(directory.toFile().list()).containsExactly("backup");
  }
}
