package io.revmirror.cli.shell;

import static io.revmirror.cli.shell.ShellWords.splitLine;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class ShellWordsTest {
  @Test
  void followsPosixQuoting() {
    assertThat(splitLine(" put\t'a b'  \"{\\\"x\\\":\\\"\\n\\\"}\" '' c\\ d a'b'\"c\" '\\'"))
        .containsExactly("put", "a b", "{\"x\":\"\\n\"}", "", "c d", "abc", "\\");
  }

  @Test
  void expandsNothingAndSkipsComments() {
    assertThat(splitLine("get $HOME/*#1 # comment")).containsExactly("get", "$HOME/*#1");
  }

  @ParameterizedTest
  @ValueSource(strings = {"put 'a", "put \"a\\\"", "put a\\"})
  void rejectsUnterminatedInput(String line) {
    assertThatIllegalArgumentException().isThrownBy(() -> splitLine(line));
  }
}
