package io.revmirror.bench.plot;

import com.google.common.xml.XmlEscapers;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;

/** Draws curves as SVG, on a linear rate axis and a logarithmic latency axis. */
final class LatencyPlot {
  private static final List<String> COLORS =
      List.of("#0072b2", "#d55e00", "#009e73", "#cc79a7", "#e69f00", "#555555");

  /** One grid line for each power of ten; the last stands for failed transactions. */
  private static final List<String> LATENCY_LABELS =
      List.of("0.1 ms", "1 ms", "10 ms", "100 ms", "1 s", "10 s", "failed");

  private static final int MAX_RATE_TICK_COUNT = 8;
  private static final int LEFT = 70;
  private static final int RIGHT = 640;
  private static final int TOP = 50;
  private static final int BOTTOM = 380;

  private final List<Curve> curves;
  private final int rateStep;
  private final int maxRate;
  private final StringBuilder svg = new StringBuilder();

  LatencyPlot(List<Curve> curves) {
    this.curves = curves;
    int highestRate =
        curves.stream().mapToInt(curve -> curve.millisByRate().lastKey()).max().orElseThrow();
    rateStep =
        IntStream.iterate(1, power -> 10 * power)
            .flatMap(power -> IntStream.of(power, 2 * power, 5 * power))
            .filter(step -> Math.ceilDiv(highestRate, step) <= MAX_RATE_TICK_COUNT)
            .findFirst()
            .orElseThrow();
    maxRate = rateStep * Math.ceilDiv(highestRate, rateStep);
  }

  String renderSvg(String title) {
    svg.append(
        "<svg xmlns='http://www.w3.org/2000/svg' viewBox='0 0 860 440' font-family='sans-serif' font-size='13'>\n");
    svg.append("<rect width='100%' height='100%' fill='white'/>\n");
    drawText((LEFT + RIGHT) / 2, TOP - 26, "middle", title);
    drawAxes();
    for (int index = 0; index < curves.size(); index++) {
      drawCurve(curves.get(index), COLORS.get(index % COLORS.size()), TOP + 22 * index);
    }
    return svg.append("</svg>\n").toString();
  }

  private void drawAxes() {
    for (int index = 0; index < LATENCY_LABELS.size(); index++) {
      int y = scaleLatency(Math.pow(10, index - 1));
      drawLine(LEFT + "," + y + " " + RIGHT + "," + y, "#dddddd", 1);
      drawText(LEFT - 8, y, "end", LATENCY_LABELS.get(index));
    }
    for (int rate = 0; rate <= maxRate; rate += rateStep) {
      int x = scaleRate(rate);
      drawLine(x + "," + TOP + " " + x + "," + BOTTOM, "#dddddd", 1);
      drawText(x, BOTTOM + 16, "middle", String.format(Locale.ROOT, "%,d", rate));
    }
    drawText((LEFT + RIGHT) / 2, BOTTOM + 42, "middle", "Offered transactions a second");
  }

  private void drawCurve(Curve curve, String color, int legendY) {
    List<String> points = new ArrayList<>();
    curve
        .millisByRate()
        .forEach(
            (rate, millis) -> {
              points.add(scaleRate(rate) + "," + scaleLatency(millis));
              drawMarker(scaleRate(rate), scaleLatency(millis), color);
            });
    drawLine(String.join(" ", points), color, 2);
    drawMarker(RIGHT + 24, legendY, color);
    drawText(RIGHT + 36, legendY, "start", curve.label());
  }

  private int scaleRate(int rate) {
    return LEFT + (int) Math.round((double) rate / maxRate * (RIGHT - LEFT));
  }

  private int scaleLatency(double millis) {
    double fraction = Math.clamp((Math.log10(millis) + 1) / (LATENCY_LABELS.size() - 1), 0, 1);
    return BOTTOM - (int) Math.round(fraction * (BOTTOM - TOP));
  }

  private void drawLine(String points, String color, int width) {
    svg.append(
        "<polyline points='%s' fill='none' stroke='%s' stroke-width='%s'/>\n"
            .formatted(points, color, width));
  }

  private void drawMarker(int x, int y, String color) {
    svg.append("<circle cx='%s' cy='%s' r='4' fill='%s'/>\n".formatted(x, y, color));
  }

  private void drawText(int x, int y, String anchor, String text) {
    svg.append(
        "<text x='%s' y='%s' dy='4' text-anchor='%s'>%s</text>\n"
            .formatted(x, y, anchor, XmlEscapers.xmlContentEscaper().escape(text)));
  }
}
