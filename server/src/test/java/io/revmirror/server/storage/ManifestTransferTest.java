package io.revmirror.server.storage;

import static java.util.concurrent.TimeUnit.DAYS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.revmirror.engine.model.FieldType;
import io.revmirror.engine.model.IndexCatalog;
import io.revmirror.engine.model.IndexDefinition;
import io.revmirror.engine.model.IndexField;
import io.revmirror.engine.model.IndexSpec;
import io.revmirror.engine.snapshot.SnapshotManifest;
import io.revmirror.protocol.Endpoint;
import io.revmirror.protocol.cluster.Hello;
import io.revmirror.protocol.runtime.Connection;
import io.revmirror.protocol.runtime.Environment;
import io.revmirror.protocol.runtime.EventLoop;
import io.revmirror.protocol.runtime.Network;
import io.revmirror.protocol.transfer.BandwidthBudget;
import io.revmirror.protocol.transfer.DownloadOptions;
import io.revmirror.protocol.transfer.FileSink;
import io.revmirror.protocol.transfer.SnapshotDownload;
import io.revmirror.protocol.wire.FrameCodec;
import io.revmirror.server.disk.DataDirectory;
import io.revmirror.server.disk.NodeIdentity;
import io.revmirror.server.snapshot.CheckpointStore;
import io.revmirror.server.snapshot.SnapshotService;
import io.revmirror.server.snapshot.SyntheticCheckpoint;
import io.revmirror.server.stream.RetentionHolds;
import io.revmirror.testkit.SimulatedProcess;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Downloads of snapshots whose catalog makes the manifest large. */
class ManifestTransferTest extends StorageTestBase {
  private static final int INDEX_BYTES = 200_000;
  private static final Endpoint ENDPOINT = new Endpoint("client0", 7400);

  ManifestTransferTest() {
    super(1);
  }

  @Test
  void manifestMayExceedAFrame() throws Exception {
    IndexCatalog catalog = startService(FrameCodec.MAX_BODY_BYTES / INDEX_BYTES + 1);

    assertThat(downloadManifest(startClientProcess()).catalog().equals(catalog)).isTrue();
  }

  @Test
  void manifestMayTakeLongerThanTheTimeoutWhileItArrives() throws Exception {
    IndexCatalog catalog = startService(4);
    Environment client = reportPartialMessages(Environment.class, startClientProcess());
    network.limitBandwidth(network.getMachines(), network.getMachines(), 5e5, DAYS.toNanos(1));

    assertThat(downloadManifest(client).catalog().equals(catalog)).isTrue();
    assertThat(scheduler.getNowNanos()).isGreaterThan(SECONDS.toNanos(10));
  }

  private IndexCatalog startService(int indexCount) throws Exception {
    IndexCatalog catalog =
        new IndexCatalog(
            IntStream.rangeClosed(1, indexCount)
                .mapToObj(
                    id ->
                        IndexDefinition.ofFailed(
                            id,
                            IndexSpec.of(
                                "index" + id,
                                "rows/",
                                new IndexField.Json("/name", FieldType.STRING)),
                            "x".repeat(INDEX_BYTES)))
                .toList(),
            indexCount + 1);
    SimulatedProcess process = startClientProcess();
    NodeIdentity identity = new NodeIdentity(TestNode.CLUSTER_ID, 1);
    CheckpointStore store =
        new CheckpointStore(DataDirectory.open(process.getDisk(), Path.of("/data"), identity));
    SyntheticCheckpoint.writeCheckpoint(store, 1, 10, catalog);
    EventLoop loop = process.createEventLoop("loop");
    RetentionHolds holds = new RetentionHolds(process::nanoTime);
    BandwidthBudget budget = new BandwidthBudget(process::nanoTime, 1_000_000, 1_000_000);
    SnapshotService service =
        new SnapshotService(process, store, holds, loop, loop, budget, () -> {});
    process.getNetwork().listen(ENDPOINT, List.of(loop), _ -> TestNode.createHandler(service));
    return catalog;
  }

  private SnapshotManifest downloadManifest(Environment client) throws Exception {
    client.getDisk().createDirectories(Path.of("/output"));
    EventLoop loop = client.createEventLoop("loop");
    DownloadOptions options =
        new DownloadOptions(List.of(ENDPOINT), Hello.forClient(null, "mirror"), 0, 0, 0);
    var download =
        SnapshotDownload.start(
            client,
            loop,
            loop,
            options,
            manifest -> new FileSink(client.getDisk(), Path.of("/output/snapshot"), manifest));
    scheduler.runUntilDone(download.getResult());
    return download.getManifest();
  }

  /** The simulated network delivers messages whole, while TCP shows their first bytes earlier. */
  private static <T> T reportPartialMessages(Class<T> type, T target) {
    return type.cast(
        Proxy.newProxyInstance(
            type.getClassLoader(),
            new Class<?>[] {type},
            (_, method, arguments) ->
                switch (method.getName()) {
                  case "isReceivingMessage" -> true;
                  case "getNetwork" ->
                      reportPartialMessages(Network.class, (Network) method.invoke(target));
                  case "connect" ->
                      reportPartialMessages(
                          Connection.class, (Connection) method.invoke(target, arguments));
                  default -> method.invoke(target, arguments);
                }));
  }
}
