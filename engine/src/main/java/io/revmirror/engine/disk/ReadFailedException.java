package io.revmirror.engine.disk;

import java.io.IOException;
import java.nio.file.Path;

/** The operating system could not read part of an open file, as with a bad sector. */
public final class ReadFailedException extends IOException {
  private static final long serialVersionUID = 1;

  public ReadFailedException(Path path, long position, IOException cause) {
    super("cannot read " + path + " at offset " + position + ": " + cause.getMessage(), cause);
  }
}
