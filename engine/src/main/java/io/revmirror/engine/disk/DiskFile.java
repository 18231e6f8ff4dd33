package io.revmirror.engine.disk;

import java.io.Closeable;
import java.io.IOException;

/** An open file with positional access. All methods block and are thread-safe. */
public interface DiskFile extends Closeable {
  /** Returns the file size in bytes. */
  long getSize() throws IOException;

  /**
   * Reads exactly {@code length} bytes.
   *
   * @throws java.io.EOFException if the file ends before {@code position + length}
   */
  byte[] read(long position, int length) throws IOException;

  /** Like {@link #read}, into the start of {@code target}. */
  default void readInto(long position, byte[] target, int length) throws IOException {
    System.arraycopy(read(position, length), 0, target, 0, length);
  }

  /** Writes {@code length} bytes at {@code position}, extending the file if needed. */
  void write(long position, byte[] source, int offset, int length) throws IOException;

  /** Writes all of {@code source} at {@code position}, extending the file if needed. */
  default void write(long position, byte[] source) throws IOException {
    write(position, source, 0, source.length);
  }

  /** Shrinks the file to {@code size} bytes. A shorter file is unchanged. */
  void truncate(long size) throws IOException;

  /**
   * Makes the content and size durable ({@code fdatasync}). After a failure the unsynced content is
   * undefined, and a later successful call does not make it durable.
   */
  void sync() throws IOException;
}
