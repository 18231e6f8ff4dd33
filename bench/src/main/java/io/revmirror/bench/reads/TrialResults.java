package io.revmirror.bench.reads;

import io.revmirror.bench.report.Report;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/** The repeated trials of all contenders on one data set. */
final class TrialResults {
  private final Map<String, List<Double>> samplesByName = new LinkedHashMap<>();

  void addMetrics(Contender contender, Map<String, Double> metrics) {
    metrics.forEach(
        (metric, value) ->
            samplesByName
                .computeIfAbsent(formatName(contender, metric), _ -> new ArrayList<>())
                .add(value));
  }

  /** Writes each metric as {@code [median, worst]}, then the ratios of the medians. */
  void writeTo(Report report) {
    samplesByName.forEach(
        (name, samples) ->
            report.putNumbers(name, new double[] {getMedian(samples), Collections.max(samples)}));
    writeSpeedup(report, Operations.POINT_READ, Contender.HASH_MAP);
    writeSpeedup(report, Operations.LOOKUP, Contender.SKIP_LIST);
    writeSpeedup(report, Operations.LOOKUP, Contender.CQENGINE);
  }

  private void writeSpeedup(Report report, String operation, Contender peer) {
    List<Double> mirrorSamples = samplesByName.get(formatName(Contender.MIRROR, operation + "_ns"));
    List<Double> peerSamples = samplesByName.get(formatName(peer, operation + "_ns"));
    if (mirrorSamples != null && peerSamples != null) {
      report.putNumber(
          formatName(peer, operation + "_over_mirror"),
          getMedian(peerSamples) / getMedian(mirrorSamples));
    }
  }

  private static double getMedian(List<Double> samples) {
    List<Double> sorted = samples.stream().sorted().toList();
    return (sorted.get((sorted.size() - 1) / 2) + sorted.get(sorted.size() / 2)) / 2;
  }

  private static String formatName(Contender contender, String metric) {
    return contender.name().toLowerCase(Locale.ROOT) + "." + metric;
  }
}
