package io.revmirror.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

/** Checks the unpacked release archive, which exists only after the package phase. */
class ReleaseArchiveIT {
  @Test
  void archiveHasNoDeadLink() throws IOException {
    MarkdownLinks links = new MarkdownLinks(Path.of(System.getProperty("release.directory")));

    assertThat(links.getDestinations("README.md")).isNotEmpty();
    assertThat(links.findDeadLinks()).isEmpty();
  }
}
