package io.revmirror.cli.command;

import static org.assertj.core.api.Assertions.assertThat;

import io.revmirror.server.consensus.DigestMismatchException;
import java.util.concurrent.CompletionException;
import org.junit.jupiter.api.Test;

class CommandErrorTest {
  @Test
  void terminationOfADivergentNodeHasItsDocumentedCode() {
    Throwable termination = new CompletionException(new DigestMismatchException("node 3 differs"));

    assertThat(CommandError.fromException(termination).toText())
        .isEqualTo("DIGEST_MISMATCH: node 3 differs");
  }
}
