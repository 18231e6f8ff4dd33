package io.revmirror.bench.worker;

import io.revmirror.bench.data.Dataset;
import io.revmirror.bench.data.Keyspace;
import io.revmirror.bench.driver.revmirror.RevmirrorMirror;
import io.revmirror.bench.driver.revmirror.RevmirrorSystem;
import io.revmirror.bench.system.Tasks;
import io.revmirror.client.Mirror;
import io.revmirror.client.RevisionFloor;
import io.revmirror.protocol.security.TlsConfig;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One of the partial mirrors of a worker. It has its own connections, threads and revision floor,
 * as if it were a process.
 *
 * @param index its position among the partial mirrors of all workers
 * @param startNanos the time from its start until it served reads
 */
public record PartialMirror(
    int index, List<Keyspace> keyspaces, RevmirrorMirror mirror, long startNanos) {
  private static final int CONCURRENT_START_COUNT = 8;

  /** Opens the share of the worker with {@code setup}, and waits until each mirror serves reads. */
  static List<PartialMirror> openMirrors(
      WorkerMessage.Setup setup, Dataset dataset, @Nullable TlsConfig tls)
      throws InterruptedException {
    PartialMirrorSettings settings = setup.partialMirrors();
    List<Keyspace> allKeyspaces = Keyspace.listKeyspaces(dataset);
    List<PartialMirror> mirrors = new CopyOnWriteArrayList<>();
    Tasks.runForEach(
        IntStream.range(
                settings.mirrorCount() * setup.roleIndex() / setup.roleCount(),
                settings.mirrorCount() * (setup.roleIndex() + 1) / setup.roleCount())
            .boxed()
            .toList(),
        CONCURRENT_START_COUNT,
        index -> {
          List<Keyspace> keyspaces = new ArrayList<>();
          for (int offset = 0; offset < settings.getKeyspaceCount(index); offset++) {
            keyspaces.add(allKeyspaces.get((index + offset) % allKeyspaces.size()));
          }
          long beginNanos = System.nanoTime();
          Mirror mirror =
              RevmirrorSystem.createMirrorBuilder(setup.endpoints(), tls)
                  .clientName("partial-" + index)
                  .revisionFloor(new RevisionFloor())
                  .keyspaces(keyspaces.stream().map(Keyspace::prefix).toList())
                  .connect();
          mirrors.add(
              new PartialMirror(
                  index, keyspaces, new RevmirrorMirror(mirror), System.nanoTime() - beginNanos));
        });
    return mirrors.stream().sorted(Comparator.comparingInt(PartialMirror::index)).toList();
  }

  public boolean containsRow(int rowId) {
    for (Keyspace keyspace : keyspaces) {
      if (keyspace.containsRow(rowId)) {
        return true;
      }
    }
    return false;
  }
}
