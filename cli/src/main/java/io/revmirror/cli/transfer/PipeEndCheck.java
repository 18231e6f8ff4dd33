package io.revmirror.cli.transfer;

import java.io.IOException;
import java.io.Reader;
import java.nio.channels.ClosedByInterruptException;
import java.time.Duration;

/** Fails at the end of a pipe whose producer may have died instead of finishing. */
final class PipeEndCheck extends Reader {
  /** A signal to the whole pipeline ends the producer before the JVM has run its handler. */
  private static final Duration SIGNAL_TIMEOUT = Duration.ofMillis(250);

  private final Reader source;
  private final boolean requiresLineBreak;
  private boolean isAtLineStart = true;
  private boolean hasEnded;

  /** {@code requiresLineBreak} is for a format in which a truncated row is still well-formed. */
  PipeEndCheck(Reader source, boolean requiresLineBreak) {
    this.source = source;
    this.requiresLineBreak = requiresLineBreak;
  }

  @Override
  public int read(char[] target, int offset, int length) throws IOException {
    int count = hasEnded ? -1 : source.read(target, offset, length);
    if (count > 0) {
      char lastCharacter = target[offset + count - 1];
      isAtLineStart = lastCharacter == '\n' || lastCharacter == '\r';
    } else if (count < 0 && !hasEnded) {
      requireNoSignal();
      if (requiresLineBreak && !isAtLineStart) {
        throw new IllegalArgumentException(
            "the pipe ends without a line break, so this row may be truncated; end it with one, or import a file");
      }
      hasEnded = true;
    }
    return count;
  }

  @Override
  public void close() throws IOException {
    source.close();
  }

  /** The signal handler interrupts the command's thread. */
  private static void requireNoSignal() throws ClosedByInterruptException {
    try {
      Thread.sleep(SIGNAL_TIMEOUT);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new ClosedByInterruptException();
    }
  }
}
