package io.revmirror.bench.data;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class DatasetTest {
  private final Dataset dataset = new Dataset(7, 200_003);

  @Test
  void keysAscendAndValuesNameTheirEntry() throws IOException {
    ObjectMapper mapper = new ObjectMapper();
    for (TableLayout table : new Dataset(7, 2_003).getTables()) {
      for (int rowId = table.getFirstRowId(); rowId < table.getEndRowId(); rowId++) {
        byte[] value = table.createInitialValue(rowId);
        int entryId = table.getInitialEntryId(rowId);
        assertThat(Arrays.compareUnsigned(table.createKey(rowId), table.createKey(rowId + 1)))
            .isNegative();
        assertThat(table.parseRowId(table.createKey(rowId))).isEqualTo(rowId);
        assertThat(table.parseEntryId(value)).isEqualTo(entryId);
        assertThat(mapper.readTree(value).get(table.getType().getIndexedField()).asText())
            .isEqualTo(table.getEntryName(entryId));
      }
    }
  }

  @Test
  void ranksCoverEveryLoadedRowOnce() {
    int[] rowIds = IntStream.range(0, 200_003).map(dataset::getRowIdByRank).sorted().toArray();
    assertThat(rowIds).isEqualTo(IntStream.range(0, 200_003).map(index -> 2 * index).toArray());
  }

  @Test
  void largestOwnerHasOnePercentOfDevices() {
    TableLayout devices = dataset.getTable(RecordType.DEVICE);
    long ownedCount =
        IntStream.range(0, devices.getRecordCount())
            .filter(index -> devices.getInitialEntryId(2 * index) == devices.getLargestEntryId())
            .count();
    assertThat(devices.getRecordCount()).isEqualTo(80_000);
    assertThat(ownedCount).isBetween(700L, 900L);
  }

  @Test
  void recordsHaveAbout150BytesAndModerateEntropy() {
    DataProfile profile = DataProfile.measureDataset(dataset);
    assertThat(profile.meanRecordBytes()).isBetween(145.0, 155.0);
    assertThat(profile.compressionRatio()).isBetween(2.5, 5.0);
  }
}
