package io.revmirror.bench.system;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;

/** Measures the disk's share of the floor of a commit. */
public final class SyncTimer {
  private static final int BLOCK_BYTES = 4096;
  private static final int SAMPLE_COUNT = 201;

  private SyncTimer() {}

  /**
   * Returns the median time to overwrite and sync 4 KiB of a prewritten file in {@code directory}.
   */
  public static long measureSyncNanos(Path directory) throws IOException {
    Path file =
        Files.write(
            Files.createTempFile(directory, "sync-timer", ""),
            new byte[BLOCK_BYTES * SAMPLE_COUNT]);
    long[] samples = new long[SAMPLE_COUNT];
    try (FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
      channel.force(true);
      for (int index = 0; index < SAMPLE_COUNT; index++) {
        long startNanos = System.nanoTime();
        channel.write(ByteBuffer.allocate(BLOCK_BYTES).putLong(0, startNanos));
        channel.force(false);
        samples[index] = System.nanoTime() - startNanos;
      }
    } finally {
      Files.delete(file);
    }
    Arrays.sort(samples);
    return samples[SAMPLE_COUNT / 2];
  }
}
