package io.revmirror.bench.operations;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.revmirror.bench.coordinator.ScenarioOptions;
import io.revmirror.bench.report.OutputOptions;
import io.revmirror.bench.report.Progress;
import io.revmirror.bench.report.Report;
import io.revmirror.bench.system.TemporaryDirectory;
import io.revmirror.cli.cluster.LocalCluster;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Runs each {@link Shape} on a local cluster of its own. A wrong answer ends the run. */
@Command(
    name = "operations",
    description = "Time every client operation on unusual shapes of data.")
public final class OperationsCommand implements Callable<Integer> {
  @Option(names = "--shapes", split = ",", paramLabel = "SHAPE", description = "The shapes to run.")
  List<Shape> shapes = List.of(Shape.values());

  @Option(names = "--records", paramLabel = "N", description = "Rows in a shape with small rows.")
  int recordCount = 1_000_000;

  @Option(names = "--nodes", paramLabel = "N", description = "Store nodes.")
  int nodeCount = 5;

  @Option(
      names = "--operation-millis",
      paramLabel = "MS",
      description = "Measured duration of each operation, after an equal warm-up.")
  int operationMillis = 300;

  @Mixin OutputOptions output = new OutputOptions();

  @Override
  public Integer call() throws IOException {
    ScenarioOptions.requireAtLeast("--records", recordCount, 1);
    ScenarioOptions.requireAtLeast("--operation-millis", operationMillis, 1);
    List<Report> shapeReports = new ArrayList<>();
    for (Shape shape : shapes) {
      Progress.printLine("Measuring " + shape);
      shapeReports.add(measureShape(shape));
    }
    Report report = new Report();
    report.putValue("shapes", shapeReports);
    output.printReport(report);
    return 0;
  }

  private Report measureShape(Shape shape) throws IOException {
    try (TemporaryDirectory directory = new TemporaryDirectory()) {
      LocalCluster cluster = LocalCluster.create(directory.getPath().resolve("cluster"), nodeCount);
      try {
        cluster.startAll();
        return new ShapeRun(
                shape, recordCount, cluster.getEndpoints(), MILLISECONDS.toNanos(operationMillis))
            .measureShape();
      } finally {
        cluster.destroy();
      }
    }
  }
}
