package io.revmirror.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DocumentationLinksTest {
  private static final Path REPOSITORY = Path.of("..");

  @Test
  void repositoryHasNoDeadLink() throws IOException {
    assertThat(new MarkdownLinks(REPOSITORY).findDeadLinks()).isEmpty();
  }

  @Test
  void journalIndexListsEachEntryOnce() throws IOException {
    List<String> destinations = new MarkdownLinks(REPOSITORY).getDestinations("journal/README.md");
    try (Stream<Path> files = Files.list(REPOSITORY.resolve("journal"))) {
      assertThat(destinations)
          .containsOnlyOnceElementsOf(
              files
                  .map(file -> file.getFileName().toString())
                  .filter(name -> name.endsWith(".md") && !name.equals("README.md"))
                  .toList());
    }
  }

  @Test
  void findsMissingFilesAndAnchors(@TempDir Path directory) throws IOException {
    Path root = Files.createDirectory(directory.resolve("root"));
    Files.writeString(directory.resolve("outside.md"), "");
    Files.writeString(root.resolve("other.md"), "# The `put` of 0.4.0\n```\n# Comment\n```\n");
    Files.writeString(
        root.resolve("page.md"),
        """
        # Title
        [a](#title) [b](other.md#the-put-of-040) [c](https://example.invalid/) `[d](code.md)`
        [e](#absent) [f](other.md#comment) [g](../outside.md) ![h](absent.svg)

        | Column |
        |---|
        | [i](absent.md) |
        """);

    assertThat(new MarkdownLinks(root).findDeadLinks())
        .containsExactly(
            "page.md: #absent",
            "page.md: other.md#comment",
            "page.md: ../outside.md",
            "page.md: absent.svg",
            "page.md: absent.md");
  }
}
