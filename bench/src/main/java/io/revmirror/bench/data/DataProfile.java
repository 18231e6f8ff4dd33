package io.revmirror.bench.data;

import com.github.luben.zstd.Zstd;
import java.io.ByteArrayOutputStream;

/**
 * The size and entropy of a data set, from a sample of consecutive records of each table.
 *
 * @param meanRecordBytes the mean size of a key with its value
 * @param compressionRatio raw size over the size after zstd at its default level
 */
public record DataProfile(double meanRecordBytes, double compressionRatio) {
  private static final int SAMPLE_RECORD_COUNT = 20_000;

  public static DataProfile measureDataset(Dataset dataset) {
    int samplingDivisor = Math.ceilDiv(dataset.getRecordCount(), SAMPLE_RECORD_COUNT);
    ByteArrayOutputStream sample = new ByteArrayOutputStream();
    int recordCount = 0;
    for (TableLayout table : dataset.getTables()) {
      for (int index = 0; index < table.getRecordCount() / samplingDivisor; index++) {
        int rowId = table.getFirstRowId() + 2 * index;
        sample.writeBytes(table.createKey(rowId));
        sample.writeBytes(table.createInitialValue(rowId));
        recordCount++;
      }
    }
    double rawBytes = sample.size();
    return new DataProfile(
        rawBytes / recordCount, rawBytes / Zstd.compress(sample.toByteArray()).length);
  }
}
