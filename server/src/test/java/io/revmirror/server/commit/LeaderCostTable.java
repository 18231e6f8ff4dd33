package io.revmirror.server.commit;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.revmirror.client.Mirror;
import io.revmirror.engine.model.KeyRange;
import io.revmirror.engine.model.Keys;
import io.revmirror.engine.model.TransactionId;
import io.revmirror.protocol.Endpoint;
import io.revmirror.protocol.ErrorCode;
import io.revmirror.protocol.Failure;
import io.revmirror.protocol.Message;
import io.revmirror.protocol.cluster.Hello;
import io.revmirror.protocol.commit.CommitRequest;
import io.revmirror.protocol.commit.Committed;
import io.revmirror.protocol.commit.Conflict;
import io.revmirror.protocol.commit.OpenSession;
import io.revmirror.protocol.commit.ReadRange;
import io.revmirror.protocol.commit.RetryTiming;
import io.revmirror.protocol.commit.SessionOpened;
import io.revmirror.protocol.commit.Write;
import io.revmirror.protocol.rpc.RpcConnection;
import io.revmirror.protocol.rpc.RpcListener;
import io.revmirror.protocol.runtime.Environment;
import io.revmirror.protocol.runtime.EventLoop;
import io.revmirror.protocol.runtime.SystemEnvironment;
import io.revmirror.protocol.security.TlsConfig;
import io.revmirror.server.embedded.EmbeddedCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;

/**
 * Saturates a leader with requests like those of {@code bench fleet}, and prints the costs of
 * {@link CommitCostTable} and the rate. The clients have no mirror, so six cores are enough. See
 * journal/flat-commit.md.
 *
 * <p>Arguments: an empty directory, the transactions in flight, and the transactions per round. The
 * properties {@code nodeCount} and {@code tlsDirectory}, of a node certificate for 127.0.0.1,
 * change the cluster. With {@code delayMillis} between the reads and each attempt, hot keys get
 * long queues.
 */
public final class LeaderCostTable {
  private static final int CLIENT_COUNT = 16;
  private static final int WARM_UP_TRANSACTION_COUNT = Integer.getInteger("warmUpCount", 1_000_000);
  private static final int COMMITS_PER_PERMIT = 1000;
  private static final long TIMEOUT_NANOS = SECONDS.toNanos(30);
  private static final int DELAY_MICROS = 1000 * Integer.getInteger("delayMillis", 0);
  private static final RetryTiming TIMING = new RetryTiming(50, 5000 + DELAY_MICROS, 9000, false);

  /** Rows follow a Zipf distribution without this many of its first ranks. */
  private static final double SKIPPED_RANK_COUNT = 200;

  private record Plan(List<byte[]> keys, List<ReadRange> ranges, List<Write> writes) {}

  // Confined to the loop, except for the semaphore and the counter.
  private final SplittableRandom random = new SplittableRandom(1);
  private final int[] ownerIds = new int[CommitCostTable.ROW_COUNT];
  private final Semaphore commits = new Semaphore(0);
  private final AtomicLong conflictCount = new AtomicLong();
  private long revision;
  private long commitCount;

  private LeaderCostTable(long revision) {
    this.revision = revision;
    Arrays.setAll(ownerIds, rowId -> rowId % CommitCostTable.OWNER_COUNT);
  }

  public static void main(String[] arguments) throws IOException {
    String tlsDirectory = System.getProperty("tlsDirectory");
    TlsConfig tls = tlsDirectory == null ? null : TlsConfig.ofDirectory(Path.of(tlsDirectory));
    int nodeCount = Integer.getInteger("nodeCount", 3);
    try (EmbeddedCluster cluster =
            CommitCostTable.startCluster(Path.of(arguments[0]), nodeCount, 2, tls);
        Environment environment = SystemEnvironment.create(tls)) {
      LeaderCostTable table;
      try (Mirror mirror = Mirror.builder().endpoints(cluster.getEndpoints()).tls(tls).connect()) {
        CommitCostTable.loadRows(mirror);
        table = new LeaderCostTable(mirror.readFresh(_ -> 0).revision());
      }
      int leaderId = cluster.waitUntilReady();
      EventLoop loop = environment.createEventLoop("load");
      List<Client> clients = new ArrayList<>();
      while (clients.size() < CLIENT_COUNT) {
        clients.add(table.new Client(environment, loop, cluster.getEndpoints().get(leaderId - 1)));
      }
      IntStream.range(0, Integer.parseInt(arguments[1]))
          .forEach(index -> loop.execute(clients.get(index % CLIENT_COUNT)::startTransaction));
      table.printCosts(leaderId, Integer.parseInt(arguments[2]));
    }
  }

  private void printCosts(int leaderId, int transactionCount) {
    commits.acquireUninterruptibly(WARM_UP_TRANSACTION_COUNT / COMMITS_PER_PERMIT);
    CommitCostTable.printCosts(
        leaderId,
        transactionCount,
        () -> {
          long startNanos = System.nanoTime();
          long startConflictCount = conflictCount.get();
          commits.acquireUninterruptibly(transactionCount / COMMITS_PER_PERMIT);
          System.out.printf(
              "%.0f a second, %.2f attempts%n",
              1e9 * transactionCount / (System.nanoTime() - startNanos),
              1 + (double) (conflictCount.get() - startConflictCount) / transactionCount);
        });
  }

  private Plan drawPlan() {
    int firstRowId = drawRowId();
    int secondRowId = drawRowId();
    int ownerId = random.nextInt(CommitCostTable.OWNER_COUNT);
    if (random.nextInt(3) == 0) {
      ownerIds[firstRowId] = ownerId;
    }
    KeyRange entry = TestTransaction.getEntryRange(CommitCostTable.formatOwner(ownerId));
    return new Plan(
        List.of(buildKey(firstRowId), buildKey(secondRowId)),
        List.of(new ReadRange(1, entry)),
        List.of(createPut(firstRowId), createPut(secondRowId)));
  }

  private int drawRowId() {
    double rankRatio = CommitCostTable.ROW_COUNT / SKIPPED_RANK_COUNT;
    return (int) (SKIPPED_RANK_COUNT * (Math.pow(rankRatio, random.nextDouble()) - 1));
  }

  private Write createPut(int rowId) {
    return new Write.Put(
        buildKey(rowId), CommitCostTable.createValue(CommitCostTable.formatOwner(ownerIds[rowId])));
  }

  private static byte[] buildKey(int rowId) {
    return Keys.fromString("devices/" + CommitCostTable.formatKey(rowId));
  }

  /** One connection with its session. */
  private final class Client {
    private final RpcConnection connection;
    private final EventLoop loop;
    private final long sessionId;
    private final TreeSet<Long> unansweredSequences = new TreeSet<>();
    private long lastSequence;

    Client(Environment environment, EventLoop loop, Endpoint leader) {
      this.loop = loop;
      Hello hello = Hello.forClient(null, "load");
      connection =
          RpcConnection.connect(
                  environment.getNetwork(),
                  loop,
                  leader,
                  hello,
                  TIMEOUT_NANOS,
                  new RpcListener() {})
              .join();
      sessionId =
          ((SessionOpened) connection.call(new OpenSession(), TIMEOUT_NANOS).join()).sessionId();
    }

    void startTransaction() {
      sendAttempt(drawPlan(), Conflict.NO_GRANT);
    }

    private void sendAttempt(Plan plan, long grantToken) {
      long readRevision = revision;
      if (DELAY_MICROS == 0) {
        sendRequest(plan, readRevision, grantToken);
      } else {
        loop.schedule(1000L * DELAY_MICROS, () -> sendRequest(plan, readRevision, grantToken));
      }
    }

    private void sendRequest(Plan plan, long readRevision, long grantToken) {
      long sequence = ++lastSequence;
      unansweredSequences.add(sequence);
      CommitRequest request =
          new CommitRequest(
              new TransactionId(sessionId, sequence),
              unansweredSequences.first() - 1,
              List.of(),
              readRevision,
              plan.keys(),
              plan.ranges(),
              List.of(),
              plan.writes(),
              grantToken,
              false,
              TIMING,
              "",
              null);
      var _ =
          connection
              .call(request, TIMEOUT_NANOS)
              .thenAccept(reply -> handleReply(sequence, plan, reply));
    }

    private void handleReply(long sequence, Plan plan, Message reply) {
      unansweredSequences.remove(sequence);
      switch (reply) {
        case Committed committed -> {
          revision = Math.max(revision, committed.revision());
          if (++commitCount % COMMITS_PER_PERMIT == 0) {
            commits.release();
          }
          startTransaction();
        }
        case Conflict conflict -> {
          revision = Math.max(revision, conflict.revision());
          conflictCount.incrementAndGet();
          sendAttempt(plan, conflict.grantToken());
        }
        case Failure failure when failure.code() == ErrorCode.OVERLOADED -> startTransaction();
        default -> {
          System.err.println("a transaction failed: " + reply);
          Runtime.getRuntime().halt(1);
        }
      }
    }
  }
}
