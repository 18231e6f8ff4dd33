package io.revmirror.bench.worker;

import static java.util.Objects.requireNonNull;

import io.revmirror.bench.check.ContentDigests;
import io.revmirror.bench.driver.revmirror.RevmirrorSystem;
import io.revmirror.bench.system.Tasks;
import io.revmirror.protocol.Endpoint;
import io.revmirror.protocol.security.TlsConfig;
import java.io.EOFException;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** The entry point of a worker process: it answers the coordinator until the connection closes. */
public final class WorkerMain {
  private static final Duration CONNECT_TIMEOUT = Duration.ofMinutes(30);
  private static final Duration CONNECT_RETRY_INTERVAL = Duration.ofMillis(200);

  private final String localHost;
  private final @Nullable TlsConfig tls;
  private @Nullable Worker worker;
  private @Nullable PhaseRecorder recorder;

  private WorkerMain(String localHost, @Nullable TlsConfig tls) {
    this.localHost = localHost;
    this.tls = tls;
  }

  /** Takes the coordinator's endpoint, the launch id and, optionally, a certificate directory. */
  public static void main(String[] arguments) throws Exception {
    // A parent that is killed cannot end its children, so they watch for its exit.
    var _ =
        ProcessHandle.current()
            .parent()
            .orElseThrow()
            .onExit()
            .thenRun(() -> Runtime.getRuntime().halt(1));
    TlsConfig tls = arguments.length > 2 ? TlsConfig.ofDirectory(Path.of(arguments[2])) : null;
    try (Socket socket = connectWithRetries(Endpoint.parse(arguments[0]))) {
      MessageChannel channel = new MessageChannel(socket);
      channel.sendMessage(
          new WorkerMessage.Hello(
              ProcessHandle.current().pid(),
              Long.parseLong(arguments[1]),
              RevmirrorSystem.getLibraryName()));
      WorkerMain main = new WorkerMain(socket.getLocalAddress().getHostAddress(), tls);
      while (true) {
        channel.sendMessage(main.answerRequest(channel.receiveMessage(Duration.ZERO)));
      }
    } catch (EOFException endOfRun) {
      System.exit(0);
    } catch (IOException failure) {
      System.err.println(
          "the connection to the coordinator " + arguments[0] + " failed: " + failure);
      System.exit(1);
    }
  }

  private static Socket connectWithRetries(Endpoint coordinator)
      throws IOException, InterruptedException {
    long deadlineNanos = System.nanoTime() + CONNECT_TIMEOUT.toNanos();
    while (true) {
      try {
        return new Socket(InetAddress.getAllByName(coordinator.host())[0], coordinator.port());
      } catch (ConnectException notListening) {
        if (System.nanoTime() - deadlineNanos > 0) {
          throw notListening;
        }
        Thread.sleep(CONNECT_RETRY_INTERVAL);
      }
    }
  }

  private WorkerMessage answerRequest(WorkerMessage request) {
    try {
      return switch (request) {
        case WorkerMessage.ClockTime _ -> new WorkerMessage.ClockTime(System.nanoTime());
        case WorkerMessage.Setup setup -> {
          worker = new Worker(setup, localHost, tls);
          // Connects, and fails before the load if no echo server answers.
          worker.getEchoClient().measureFloor();
          yield new WorkerMessage.Done();
        }
        case WorkerMessage.RunPhase run -> {
          recorder = new PhaseRecorder(requireNonNull(worker), run.phase());
          recorder.runWorkloads(run.workloads());
          yield new WorkerMessage.Done();
        }
        case WorkerMessage.CollectResult collect -> {
          PhaseRecorder finished = requireNonNull(recorder);
          requireNonNull(worker).checkFreshRead(collect.storeRevision(), finished.getViolations());
          yield finished.getResult();
        }
        case WorkerMessage.MeasureFloor _ ->
            new WorkerMessage.Floor(requireNonNull(worker).getEchoClient().measureFloor());
        case WorkerMessage.ReadContent _ ->
            new WorkerMessage.Content(
                ContentDigests.readClient(requireNonNull(worker).getDataset(), worker.getClient()));
        case WorkerMessage.GetSourceNode _ ->
            new WorkerMessage.SourceNode(requireNonNull(worker).getSourceNodeId());
        case WorkerMessage.CloseClient _ -> {
          requireNonNull(worker).closeClient();
          yield new WorkerMessage.Done();
        }
        default -> new WorkerMessage.Failed("not a request: " + request);
      };
    } catch (Exception failure) {
      StringWriter stackTrace = new StringWriter();
      Tasks.unwrapFailure(failure).printStackTrace(new PrintWriter(stackTrace));
      return new WorkerMessage.Failed(stackTrace.toString());
    }
  }
}
