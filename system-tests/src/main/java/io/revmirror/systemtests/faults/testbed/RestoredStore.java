package io.revmirror.systemtests.faults.testbed;

import io.revmirror.cli.cluster.LocalCluster;
import io.revmirror.client.RevisionFloor;
import io.revmirror.client.StoreClient;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/** A new cluster of one node that was restored from a backup. Closing it deletes its files. */
public final class RestoredStore implements AutoCloseable {
  private final LocalCluster files;
  private final ServerProcess node;

  /** Creates a directory and a log file called {@code name}, which must be new to the run. */
  public RestoredStore(String name, RunSettings settings) throws IOException {
    files = LocalCluster.create(settings.directory().resolve(name), 1);
    node =
        new ServerProcess(
            1, new ChildProcess(name, settings), files, files.getDataDirectory(1), List.of(), null);
  }

  /** Restores {@code backupFile}, starts the node and returns a client, which the caller closes. */
  public StoreClient startFrom(Path backupFile) throws IOException {
    node.wipeDisk();
    node.restoreBackup(backupFile);
    node.start();
    // The revisions of the new cluster must not raise the floor of this process's other clients.
    return Progress.retryOperation(
        "the restored node",
        () ->
            StoreClient.builder()
                .endpoints(files.getEndpoints())
                .revisionFloor(new RevisionFloor())
                .connect());
  }

  @Override
  public void close() {
    node.getProcess().destroy();
    files.destroy();
  }
}
