package io.revmirror.etcd;

import static io.revmirror.etcd.EtcdConnection.toBytes;

import io.grpc.ManagedChannel;
import io.grpc.StatusException;
import io.revmirror.etcd.api.TxnRequest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * Commits 2 MB while watch streams are stalled, and prints the node's memory and how many streams
 * survive. Arguments: the etcd address of a local node, its process id, and the number of streams.
 */
final class StalledWatchDriver {
  private static final int CHANNEL_COUNT = 25;

  private StalledWatchDriver() {}

  public static void main(String[] arguments) throws Exception {
    List<ManagedChannel> channels =
        Stream.generate(() -> PolledWatch.openChannel(arguments[0])).limit(CHANNEL_COUNT).toList();
    try (EtcdConnection etcd = new EtcdConnection(arguments[0])) {
      List<PolledWatch> watches = new ArrayList<>();
      for (int index = 0; index <= Integer.parseInt(arguments[2]); index++) {
        watches.add(new PolledWatch(channels.get(index % CHANNEL_COUNT)));
        watches.getLast().createWatcher(PolledWatch.selectPrefix("key"));
      }
      printResidentMemory(arguments[1]);

      TxnRequest.Builder commit = TxnRequest.newBuilder();
      for (String key : List.of("key1", "key2")) {
        commit
            .addSuccessBuilder()
            .getRequestPutBuilder()
            .setKey(toBytes(key))
            .setValue(toBytes("v".repeat(1_000_000)));
      }
      etcd.getKv().txn(commit.build());
      System.out.println(
          "the reading stream got its events: " + receivesEvents(watches.removeLast()));
      Thread.sleep(3000);
      printResidentMemory(arguments[1]);

      int survivorCount = 0;
      for (PolledWatch watch : watches) {
        survivorCount += receivesEvents(watch) ? 1 : 0;
      }
      System.out.println("stalled streams that got their events: " + survivorCount);
    } finally {
      channels.forEach(ManagedChannel::shutdownNow);
    }
  }

  private static boolean receivesEvents(PolledWatch watch) throws Exception {
    try {
      return watch.readEvents(2).size() == 2;
    } catch (StatusException _) {
      return false;
    }
  }

  private static void printResidentMemory(String processId) throws IOException {
    Files.readAllLines(Path.of("/proc", processId, "status")).stream()
        .filter(line -> line.startsWith("VmRSS"))
        .forEach(System.out::println);
  }
}
