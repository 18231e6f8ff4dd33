package io.revmirror.client.internal.cache;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class SnapshotScheduleTest {
  @ParameterizedTest
  @CsvSource(
      useHeadersInDisplayName = true,
      textBlock =
          """
          data MiB, log KiB a second, expected interval in seconds
          150,      2048,             60
          3000,     2048,             188
          150,      65536,            5
          60,       64,               257
          """)
  void snapshotIntervalDependsOnDataSizeAndWriteRate(
      long dataMebibytes, long logKibibytesPerSecond, int expectedSeconds) {
    SnapshotSchedule schedule = new SnapshotSchedule(1, 0);
    long previousSecond = 1000;
    schedule.recordSnapshot(SECONDS.toNanos(previousSecond));
    int seconds = 0;
    while (!schedule.isSnapshotDue(
        seconds * (logKibibytesPerSecond << 10),
        dataMebibytes << 20,
        SECONDS.toNanos(previousSecond + seconds))) {
      seconds++;
    }

    assertThat(seconds).isEqualTo(expectedSeconds);
  }
}
