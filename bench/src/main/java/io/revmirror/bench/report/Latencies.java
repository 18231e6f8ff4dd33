package io.revmirror.bench.report;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import io.revmirror.bench.system.Timing;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.stream.LongStream;
import java.util.zip.DataFormatException;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.PackedHistogram;

/** A latency distribution with three significant digits, in which a failure is infinitely slow. */
public final class Latencies {
  private static final long FAILURE_NANOS = Duration.ofDays(1).toNanos();

  private final Histogram histogram = new PackedHistogram(FAILURE_NANOS, 3);

  /** Collects {@code sampleNanos}, in which {@code failureValue} stands for a failure. */
  public static Latencies fromSamples(LongStream sampleNanos, long failureValue) {
    Latencies latencies = new Latencies();
    sampleNanos.forEach(
        nanos -> latencies.recordNanos(nanos == failureValue ? FAILURE_NANOS : nanos));
    return latencies;
  }

  @JsonCreator
  static Latencies decodeHistogram(byte[] encoded) throws DataFormatException {
    Latencies latencies = new Latencies();
    latencies.histogram.add(
        PackedHistogram.decodeFromCompressedByteBuffer(ByteBuffer.wrap(encoded), FAILURE_NANOS));
    return latencies;
  }

  @JsonValue
  byte[] encodeHistogram() {
    ByteBuffer buffer = ByteBuffer.allocate(histogram.getNeededByteBufferCapacity());
    // A histogram retains a buffer of that capacity once it has been encoded.
    return Arrays.copyOf(buffer.array(), histogram.copy().encodeIntoCompressedByteBuffer(buffer));
  }

  public long getSampleCount() {
    return histogram.getTotalCount();
  }

  public long getFailureCount() {
    return histogram.getCountAtValue(FAILURE_NANOS);
  }

  public void recordNanos(long latencyNanos) {
    histogram.recordValue(latencyNanos);
  }

  public void recordFailure() {
    histogram.recordValue(FAILURE_NANOS);
  }

  public void addAll(Latencies other) {
    histogram.add(other.histogram);
  }

  /** Returns the value at {@code percentile} (0 to 100), or NaN without samples. */
  public double getPercentileMillis(double percentile) {
    if (histogram.getTotalCount() == 0) {
      return Double.NaN;
    }
    long nanos = histogram.getValueAtPercentile(percentile);
    return nanos >= FAILURE_NANOS ? Double.POSITIVE_INFINITY : Timing.toMillis(nanos);
  }

  /** Adds the p50, p99, p99.9 and maximum, each with {@code namePrefix} before its name. */
  public void addToReport(Report report, String namePrefix) {
    report.putNumber(namePrefix + "p50_ms", getPercentileMillis(50));
    report.putNumber(namePrefix + "p99_ms", getPercentileMillis(99));
    report.putNumber(namePrefix + "p999_ms", getPercentileMillis(99.9));
    report.putNumber(namePrefix + "max_ms", getPercentileMillis(100));
  }
}
