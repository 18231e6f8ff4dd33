package io.revmirror.engine.disk;

import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;

/** A file of {@link LocalDisk}. */
final class LocalDiskFile implements DiskFile {
  /** The JDK copies through a direct buffer of the size of the call, which each thread keeps. */
  private static final int MAX_CALL_BYTES = 1 << 20;

  private final Path path;
  private final FileChannel channel;

  LocalDiskFile(Path path, FileChannel channel) {
    this.path = path;
    this.channel = channel;
  }

  @Override
  public long getSize() throws IOException {
    return channel.size();
  }

  @Override
  public byte[] read(long position, int length) throws IOException {
    byte[] bytes = new byte[length];
    readInto(position, bytes, length);
    return bytes;
  }

  @Override
  public void readInto(long position, byte[] bytes, int length) throws IOException {
    int readBytes = 0;
    while (readBytes < length) {
      int count =
          channel.read(wrapSlice(bytes, readBytes, length - readBytes), position + readBytes);
      if (count < 0) {
        throw new EOFException(path + " ends before offset " + (position + length));
      }
      readBytes += count;
    }
  }

  @Override
  public void write(long position, byte[] source, int offset, int length) throws IOException {
    int writtenBytes = 0;
    while (writtenBytes < length) {
      writtenBytes +=
          channel.write(
              wrapSlice(source, offset + writtenBytes, length - writtenBytes),
              position + writtenBytes);
    }
  }

  @Override
  public void truncate(long size) throws IOException {
    channel.truncate(size);
  }

  @Override
  public void sync() throws IOException {
    channel.force(false);
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }

  private static ByteBuffer wrapSlice(byte[] bytes, int offset, int length) {
    return ByteBuffer.wrap(bytes, offset, Math.min(length, MAX_CALL_BYTES));
  }
}
