package io.revmirror.cli.training;

import io.revmirror.cli.certs.CertificateAuthority;
import io.revmirror.cli.cluster.FileTrees;
import io.revmirror.cli.cluster.LocalCluster;
import io.revmirror.client.admin.AdminClient;
import io.revmirror.protocol.security.Identity;
import io.revmirror.protocol.security.Role;
import io.revmirror.protocol.security.TlsConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.List;

/**
 * Creates a node's AOT cache, which holds its classes and the compiler's profiles. One node of a
 * temporary cluster with TLS records them while it follows and leads under load, so that a node
 * that starts with the cache compiles each role at its first use. See journal/aot-cache.md.
 */
public final class NodeTraining {
  private static final int NODE_COUNT = 5;
  private static final int RECORDING_NODE_ID = 1;

  /** A test of the command runs one term. */
  private static final List<Integer> LEADER_IDS =
      Boolean.getBoolean("revmirror.training.shortened") ? List.of(1) : List.of(2, 1, 3, 1, 4, 1);

  private static final Duration TIMEOUT = Duration.ofMinutes(5);

  /** The cache has profiles only of the methods that the optimizing compiler has reached. */
  private static final List<String> RECORDING_OPTIONS =
      List.of(
          "-XX:Tier4InvocationThreshold=1500",
          "-XX:Tier4MinInvocationThreshold=300",
          "-XX:Tier4CompileThreshold=5000");

  private NodeTraining() {}

  /** Writes the cache to the file {@code arguments[0]}, which appears only when it is complete. */
  public static void main(String[] arguments) throws Exception {
    Path cacheFile = Path.of(arguments[0]).toAbsolutePath();
    Path partialFile = Path.of(cacheFile + ".partial");
    Path directory = Files.createTempDirectory("revmirror-training");
    LocalCluster cluster = LocalCluster.create(directory.resolve("cluster"), NODE_COUNT);
    Runtime.getRuntime()
        .addShutdownHook(
            new Thread(
                () -> {
                  cluster.destroy();
                  FileTrees.deleteTree(directory);
                }));

    TlsConfig tlsConfig = enableTls(cluster, directory.resolve("certificates"));
    for (int nodeId : cluster.getLayout().getNodeIds()) {
      cluster.addJvmOptions(nodeId, List.of("-XX:TieredStopAtLevel=1"));
    }
    cluster.addJvmOptions(
        RECORDING_NODE_ID, List.of("-XX:TieredStopAtLevel=4", "-XX:AOTCacheOutput=" + partialFile));
    cluster.addJvmOptions(RECORDING_NODE_ID, RECORDING_OPTIONS);
    cluster.startAll();
    runTerms(cluster, tlsConfig);

    System.err.println("Writing the AOT cache");
    stopRecordingNode(cluster);
    Files.move(partialFile, cacheFile, StandardCopyOption.ATOMIC_MOVE);
  }

  private static TlsConfig enableTls(LocalCluster cluster, Path directory)
      throws IOException, GeneralSecurityException {
    Duration validity = Duration.ofDays(365);
    CertificateAuthority authority = CertificateAuthority.create(directory);
    for (int nodeId : cluster.getLayout().getNodeIds()) {
      authority.issueCertificate(
          new Identity("node-" + nodeId, Role.NODE, List.of()), List.of("127.0.0.1"), validity);
    }
    TlsConfig tlsConfig =
        authority.issueCertificate(
            new Identity("admin", Role.ADMIN, List.of()), List.of(), validity);
    cluster.enableTls(directory, tlsConfig);
    return tlsConfig;
  }

  private static void runTerms(LocalCluster cluster, TlsConfig tlsConfig)
      throws InterruptedException {
    try (AdminClient admin = AdminClient.create(cluster.getEndpoints(), tlsConfig);
        TrainingLoad load = new TrainingLoad(cluster.getEndpoints(), tlsConfig)) {
      for (int index = 0; index < LEADER_IDS.size(); index++) {
        System.err.printf("Training a node: term %d of %d%n", index + 1, LEADER_IDS.size());
        // A machine that is too slow for a step gets a less complete cache.
        var _ = admin.transferLeadership(LEADER_IDS.get(index), TIMEOUT);
        load.runTransactions();
        load.runOtherRequests();
        if (index == 2 || index == 3) {
          var _ = admin.compact(TIMEOUT);
        } else if (index == 4) {
          cluster.killNode(LEADER_IDS.get(index));
          cluster.waitForLeader();
        }
      }
    }
  }

  /** The JVM writes the cache while it exits. */
  private static void stopRecordingNode(LocalCluster cluster) {
    ProcessHandle process = ProcessHandle.of(cluster.getPid(RECORDING_NODE_ID)).orElseThrow();
    cluster.getLayout().getNodeIds().stream()
        .filter(nodeId -> nodeId != RECORDING_NODE_ID)
        .forEach(cluster::killNode);
    process.destroy();
    process.onExit().join();
  }
}
