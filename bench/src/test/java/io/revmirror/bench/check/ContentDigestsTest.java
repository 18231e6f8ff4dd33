package io.revmirror.bench.check;

import static org.assertj.core.api.Assertions.assertThat;

import io.revmirror.bench.coordinator.DatasetLoader;
import io.revmirror.bench.data.Dataset;
import io.revmirror.bench.data.RecordType;
import io.revmirror.bench.data.TableLayout;
import io.revmirror.bench.driver.TargetWriter;
import io.revmirror.bench.driver.revmirror.RevmirrorSystem;
import io.revmirror.bench.driver.revmirror.RevmirrorWriter;
import io.revmirror.client.StoreClient;
import io.revmirror.engine.model.IndexField;
import io.revmirror.engine.model.IndexSpec;
import io.revmirror.engine.model.Keys;
import io.revmirror.server.embedded.EmbeddedCluster;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Plants differences in a real store that sampled reads would be unlikely to find. */
class ContentDigestsTest {
  private final Dataset dataset = new Dataset(1, 1000);
  private final TableLayout devices = dataset.getTable(RecordType.DEVICE);

  @Test
  void reportsEachDifferenceOfRowsAndIndexes(@TempDir Path directory) throws Exception {
    try (EmbeddedCluster cluster = EmbeddedCluster.start(directory, 1)) {
      cluster.waitUntilReady();
      try (TargetWriter writer =
          new RevmirrorSystem().openWriter(cluster.getEndpoints().getFirst().toString(), null)) {
        ContentDigests expected =
            new DatasetLoader(dataset, writer).prepareStore().getExpectedContent(dataset);
        StoreClient store = ((RevmirrorWriter) writer).getClient();
        assertThat(findDifferences(expected, writer)).isEmpty();

        store.put(devices.createKey(1), Keys.fromString("{\"owner\":\"unknown\"}"));
        assertThat(findDifferences(expected, writer))
            .containsExactly("the rows of devices/", "the member count of devices_by_owner");

        store.delete(devices.createKey(1));
        store.dropIndex("routes_by_region");
        store.createIndex(
            IndexSpec.of("routes_by_region", "routes/", IndexField.ofJson("/origin")));
        store.waitForIndex("routes_by_region", Duration.ofMinutes(1));
        assertThat(findDifferences(expected, writer))
            .singleElement()
            .asString()
            .matches("entries .* of routes_by_region");

        store.put(devices.createKey(0), devices.createValue(devices.getInitialEntryId(0), 7));
        assertThat(findDifferences(expected, writer)).hasSize(3).contains("the rows of devices/");
      }
    }
  }

  private List<String> findDifferences(ContentDigests expected, TargetWriter writer)
      throws InterruptedException {
    ContentDigests actual = ContentDigests.readClient(dataset, writer);
    Violations violations = new Violations();
    ContentDigests.compareDigests("", expected.rowDigests(), actual.rowDigests(), violations);
    ContentDigests.compareDigests("", expected.indexDigests(), actual.indexDigests(), violations);
    return violations.getSummary().examples().stream()
        .map(text -> text.replace(" differs from the model in ", ""))
        .toList();
  }
}
