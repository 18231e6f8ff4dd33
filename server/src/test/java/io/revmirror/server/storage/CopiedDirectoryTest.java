package io.revmirror.server.storage;

import static java.nio.file.StandardCopyOption.COPY_ATTRIBUTES;
import static org.assertj.core.api.Assertions.assertThat;

import io.revmirror.engine.disk.Disk;
import io.revmirror.engine.disk.LocalDisk;
import io.revmirror.protocol.Endpoint;
import io.revmirror.server.disk.DataDirectory;
import io.revmirror.server.disk.NodeIdentity;
import io.revmirror.server.log.HardStateFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CopiedDirectoryTest {
  private static final NodeIdentity IDENTITY = new NodeIdentity(TestNode.CLUSTER_ID, 1);
  private static final Endpoint ENDPOINT = new Endpoint("store1", 7400);

  private final Disk disk = new LocalDisk();
  @TempDir Path root;
  private Path original;

  /** A formatted directory records no location, like one of an earlier release. */
  @BeforeEach
  void startOriginal() throws IOException {
    original = root.resolve("original");
    StorageConfig config =
        StorageConfig.createDefault(original).withMarkerDirectory(root.resolve("markers"));
    StorageFormat.formatDirectory(config, disk, IDENTITY, TestNode.MEMBERSHIP);
    assertThat(isDamagedAfterStart(original, ENDPOINT)).isFalse();
  }

  @Test
  void restartedOrRenamedDirectoryIsIntact() throws IOException {
    assertThat(isDamagedAfterStart(original, ENDPOINT)).isFalse();
    assertThat(isDamagedAfterStart(Files.move(original, root.resolve("renamed")), ENDPOINT))
        .isFalse();
  }

  @Test
  void copyStaysDamagedAcrossRestartsAndLeavesTheOriginalIntact() throws IOException {
    Path copy = Files.createDirectory(root.resolve("copy"));
    for (String name : disk.listNames(original)) {
      Files.copy(original.resolve(name), copy.resolve(name), COPY_ATTRIBUTES);
    }

    assertThat(isDamagedAfterStart(copy, ENDPOINT)).isTrue();
    assertThat(isDamagedAfterStart(copy, ENDPOINT)).isTrue();
    assertThat(isDamagedAfterStart(original, ENDPOINT)).isFalse();
  }

  @Test
  void directoryAtAnotherEndpointIsDamaged() throws IOException {
    assertThat(isDamagedAfterStart(original, new Endpoint("staging1", 7400))).isTrue();
  }

  private boolean isDamagedAfterStart(Path path, Endpoint endpoint) throws IOException {
    try (DataDirectory directory = DataDirectory.open(disk, path, IDENTITY)) {
      DirectoryLocation.updateLocation(directory, endpoint);
      return HardStateFile.readHardState(directory).damaged();
    }
  }
}
