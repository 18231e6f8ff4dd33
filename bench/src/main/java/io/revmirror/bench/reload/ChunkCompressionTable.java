package io.revmirror.bench.reload;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import io.revmirror.engine.disk.LocalDisk;
import io.revmirror.engine.disk.SnapshotFile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * Compresses a sample of the snapshot file that the argument names with several zstd settings. See
 * journal/snapshot-congestion-control.md.
 */
final class ChunkCompressionTable {
  private static final int SAMPLING_INTERVAL = 150;

  private ChunkCompressionTable() {}

  static void main(String[] arguments) throws IOException {
    List<byte[]> chunks = new ArrayList<>();
    long storedBytes = 0;
    try (SnapshotFile file = SnapshotFile.open(new LocalDisk(), Path.of(arguments[0]))) {
      for (int index = 0; index < file.getManifest().getChunkCount(); index += SAMPLING_INTERVAL) {
        storedBytes += file.getManifest().chunks().get(index).compressedBytes();
        chunks.add(
            Zstd.decompress(
                file.readChunk(index), file.getManifest().chunks().get(index).rawBytes()));
      }
    }
    double rawBytes = (double) chunks.stream().mapToLong(chunk -> chunk.length).sum();
    System.out.printf("Ratio in the file: %.2f%n", rawBytes / storedBytes);
    System.out.println("| Level | Least match | Ratio | MB/s |");
    for (int level : List.of(1, 3, 6, 9, 16)) {
      for (int minMatch : List.of(0, 7)) {
        try (ZstdCompressCtx context =
            new ZstdCompressCtx().setLevel(level).setMinMatch(minMatch)) {
          long startNanos = System.nanoTime();
          long size = chunks.stream().mapToLong(chunk -> context.compress(chunk).length).sum();
          System.out.printf(
              "| %d | %d | %.2f | %.0f |%n",
              level, minMatch, rawBytes / size, 1e3 * rawBytes / (System.nanoTime() - startNanos));
        }
      }
    }
  }
}
