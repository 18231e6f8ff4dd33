package io.revmirror.systemtests.faults.worker;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.revmirror.client.RevmirrorException;
import io.revmirror.protocol.ErrorCode;
import io.revmirror.systemtests.faults.history.Checksums;
import io.revmirror.systemtests.faults.history.HistoryFile;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;

/** A worker process. It executes {@link WorkerCommand}s until its standard input ends. */
public final class WorkerMain {
  private static final Duration RETRY_DELAY = Duration.ofMillis(20);

  private final Workload workload;
  private final Random random;
  private final List<LoadGenerator> readLoad;
  private final List<LoadGenerator> writeLoad;

  private WorkerMain(Workload workload, Random random, double transactionsPerSecond) {
    this.workload = workload;
    this.random = random;
    readLoad = workload.createReadLoad(random);
    writeLoad = workload.createWriteLoad(random, transactionsPerSecond);
  }

  /** Takes a {@link WorkerConfig} as JSON, and the name of this process. */
  public static void main(String[] arguments) throws IOException, InterruptedException {
    WorkerConfig config = new ObjectMapper().readValue(arguments[0], WorkerConfig.class);
    String process = arguments[1];
    // The file stays open until the exit, for the calls that end when the client closes.
    HistoryFile history =
        new HistoryFile(WorkerConfig.getHistoryDirectory(config.directory()), process);
    AtomicBoolean isClosing = new AtomicBoolean();
    Thread.setDefaultUncaughtExceptionHandler(
        (_, cause) -> {
          if (!(isClosing.get()
              && cause instanceof RevmirrorException failure
              && failure.getCode() == ErrorCode.CLOSED)) {
            history.appendDefect(cause);
          }
        });
    try (Workload workload =
            config.role() == WorkerConfig.Role.ETCD_WRITER
                ? new EtcdWorkload(config, history)
                : new JavaWorkload(config, history);
        BufferedReader input = new BufferedReader(new InputStreamReader(System.in, UTF_8))) {
      Random random = new Random(Checksums.chainValue(config.seed(), process.hashCode()));
      WorkerMain worker = new WorkerMain(workload, random, config.transactionsPerSecond());
      for (String line = input.readLine(); line != null; line = input.readLine()) {
        worker.executeCommand(WorkerCommand.valueOf(line));
        System.out.println(line);
      }
      isClosing.set(true);
    }
  }

  private void executeCommand(WorkerCommand command) throws InterruptedException {
    switch (command) {
      case START_LOAD -> {
        readLoad.forEach(LoadGenerator::startLoad);
        writeLoad.forEach(LoadGenerator::startLoad);
      }
      case STOP_WRITES -> writeLoad.forEach(LoadGenerator::stopLoad);
      case STOP_READS -> readLoad.reversed().forEach(LoadGenerator::stopLoad);
      case PROVE_PROGRESS -> retryOperation(() -> workload.commitAndRead(random));
      case READ_EVERYTHING -> retryOperation(workload::readEverything);
    }
  }

  /** Has no timeout, because the parent process enforces one. */
  private static void retryOperation(BooleanSupplier operation) throws InterruptedException {
    while (!operation.getAsBoolean()) {
      Thread.sleep(RETRY_DELAY);
    }
  }
}
