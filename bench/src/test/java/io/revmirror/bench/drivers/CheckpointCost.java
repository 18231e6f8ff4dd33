package io.revmirror.bench.drivers;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import io.revmirror.engine.Engine;
import io.revmirror.engine.EngineView;
import io.revmirror.engine.disk.LocalDisk;
import io.revmirror.engine.disk.SnapshotFile;
import io.revmirror.engine.snapshot.SnapshotWriter;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.security.MessageDigest;

/**
 * Prints the CPU time of each part of a checkpoint, beside that of bare zstd and SHA-256 on the
 * same chunks. The argument is a checkpoint or backup file. See journal/checkpoints.md.
 */
final class CheckpointCost {
  private static final int RUN_COUNT = 4;

  private static long lastNanos;

  private CheckpointCost() {}

  static void main(String[] arguments) throws Exception {
    try (SnapshotFile file = SnapshotFile.open(new LocalDisk(), Path.of(arguments[0]));
        Engine engine = file.loadEngine(Thread::startVirtualThread, 2).join();
        EngineView view = engine.openView()) {
      for (int run = 0; run < RUN_COUNT; run++) {
        timeCheckpoint(file, view);
      }
    }
  }

  private static void timeCheckpoint(SnapshotFile file, EngineView view) throws Exception {
    long[] nanos = new long[4];
    try (SnapshotWriter writer = new SnapshotWriter(view);
        ZstdCompressCtx context = new ZstdCompressCtx().setLevel(1)) {
      for (int index = 0; index < file.getManifest().getChunkCount(); index++) {
        takeCpuNanos();
        SnapshotWriter.PendingChunk pending = writer.nextChunk();
        nanos[0] += takeCpuNanos();
        byte[] chunk = pending.encode();
        nanos[1] += takeCpuNanos();
        byte[] raw = Zstd.decompress(chunk, file.getManifest().chunks().get(index).rawBytes());
        takeCpuNanos();
        var _ = context.compress(raw);
        nanos[2] += takeCpuNanos();
        var _ = MessageDigest.getInstance("SHA-256").digest(chunk);
        nanos[3] += takeCpuNanos();
      }
    }
    long rowCount = view.getRowCount();
    System.out.printf(
        "ns a row: delimit %d, encode %d; bare zstd %d, bare SHA-256 %d%n",
        nanos[0] / rowCount, nanos[1] / rowCount, nanos[2] / rowCount, nanos[3] / rowCount);
  }

  private static long takeCpuNanos() {
    long previousNanos = lastNanos;
    lastNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    return lastNanos - previousNanos;
  }
}
