package io.revmirror.cli.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.revmirror.protocol.Endpoint;
import io.revmirror.server.NodeConfig;
import io.revmirror.server.quota.Quotas;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HostQuotasTest {
  private static final long MIB = 1 << 20;
  private static final String STATUS = "VmSize:\t 6291456 kB\nVmData:\t 1048576 kB\n";

  @TempDir Path directory;

  @Test
  void capacityIsWhatTheLowestLimitLeaves() {
    assertThat(computeCapacityMib("unlimited", "unlimited", 1)).isEqualTo(16_384 - 2048 - 320);
    assertThat(computeCapacityMib("unlimited", "unlimited", 4)).isEqualTo(4096 - 2048 - 320);
    assertThat(computeCapacityMib("unlimited", 8192 * MIB, 1)).isEqualTo(100 + 2048 - 320);
    assertThat(computeCapacityMib(4096 * MIB, "unlimited", 1)).isEqualTo(100 + 3072 - 512 - 320);
  }

  @ParameterizedTest
  @CsvSource({
    "0:, ., memory.max, max",
    "4:memory, memory, memory.limit_in_bytes, 9223372036854771712"
  })
  void lowestLimitOfAnyEnclosingControlGroupApplies(
      String hierarchy, String mountName, String fileName, String noLimit) throws IOException {
    assertThat(ControlGroups.readMemoryLimit(directory)).isEqualTo(Long.MAX_VALUE);
    Files.writeString(
        Files.createDirectories(directory.resolve("proc/self")).resolve("cgroup"),
        "1:cpu:/other\n" + hierarchy + ":/store.slice/node.service\n");
    Path mount = directory.resolve("sys/fs/cgroup").resolve(mountName).normalize();
    Path service = Files.createDirectories(mount.resolve("store.slice/node.service"));
    Files.writeString(service.resolve(fileName), noLimit + "\n");
    assertThat(ControlGroups.readMemoryLimit(directory)).isEqualTo(Long.MAX_VALUE);
    Files.writeString(service.resolveSibling(fileName), "2000\n");
    Files.writeString(mount.resolve(fileName), "3000\n");
    assertThat(ControlGroups.readMemoryLimit(directory)).isEqualTo(2000);
  }

  @Test
  void nodesOnOneHostShareItsDisk() throws IOException {
    long wholeBytes = configureNode("other", null).quotaSource().measureQuotas(0).diskBytes();
    assertThat(wholeBytes).isEqualTo(Files.getFileStore(directory).getTotalSpace() / 5 * 2);
    assertThat(configureNode("store", null).quotaSource().measureQuotas(0).diskBytes())
        .isBetween(wholeBytes / 2 - 2, wholeBytes / 2);
  }

  @Test
  void overridesReplaceTheDerivedQuotas() throws IOException {
    NodeConfig config = configureNode("other", 64 * MIB);
    assertThat(config.quotaSource().measureQuotas(0))
        .returns(64 * MIB, Quotas::memoryBytes)
        .returns(64 * MIB, Quotas::diskBytes);
    assertThat(config.storage().segmentBytes()).isEqualTo(2 << 20);
    assertThatThrownBy(() -> configureNode("other", 0L))
        .hasMessageContaining("--memory-quota-bytes is 0");
  }

  private NodeConfig configureNode(String peerHost, Long quotaBytes) throws IOException {
    Map<Integer, Endpoint> members =
        Map.of(1, new Endpoint("store", 1), 2, new Endpoint(peerHost, 2));
    return HostQuotas.configureNode(
        NodeConfig.createDefault(1, members, directory), quotaBytes, quotaBytes);
  }

  private static long computeCapacityMib(
      Object dataLimit, Object addressSpaceLimit, int sharingNodeCount) {
    String limits =
        "Max data size   %s   unlimited   bytes%nMax address space   %s   unlimited   bytes%n"
            .formatted(dataLimit, addressSpaceLimit);
    return new ProcessMemory(16_384 * MIB, 2048 * MIB, 512 * MIB, limits, STATUS)
            .computeOffHeapCapacity(sharingNodeCount, 100 * MIB)
        / MIB;
  }
}
