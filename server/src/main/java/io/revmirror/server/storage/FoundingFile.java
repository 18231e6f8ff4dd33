package io.revmirror.server.storage;

import io.revmirror.engine.codec.ByteWriter;
import io.revmirror.engine.disk.Disk;
import io.revmirror.raft.model.Membership;
import io.revmirror.server.disk.DataDirectory;
import io.revmirror.server.disk.NodeIdentity;
import io.revmirror.server.disk.StateRecord;
import java.io.IOException;
import java.nio.file.Path;

/**
 * Records that a data directory was empty before a proposed cluster existed. Only such a directory
 * may be formatted for that cluster: any other empty one may have lost its votes and commits.
 * Methods block.
 */
public final class FoundingFile {
  private static final String NAME = "founding";

  private final StorageConfig config;
  private final Disk disk;
  private final Path path;

  public FoundingFile(StorageConfig config, Disk disk) {
    this.config = config;
    this.disk = disk;
    path = config.dataDirectory().resolve(NAME);
  }

  /**
   * Replaces the proposal durably.
   *
   * @throws IOException if the directory is locked or holds any data
   */
  public void saveProposal(NodeIdentity identity, Membership membership) throws IOException {
    try (DataDirectory directory = lockDirectory(identity)) {
      directory.requireNoData();
      directory.writeState(NAME, new ByteWriter().writeRaw(membership.encode()));
    }
  }

  /**
   * Formats the directory if the proposal is that of {@code identity}, and then deletes the
   * proposal. So the next start repeats an interrupted format.
   */
  public void consumeProposal(NodeIdentity identity) throws IOException {
    StateRecord proposal = StateRecord.readFile(disk, path);
    if (proposal == null) {
      return;
    }
    if (proposal.identity().equals(identity) && tryClearDirectory(identity)) {
      StorageFormat.formatDirectory(config, disk, identity, Membership.decode(proposal.payload()));
    }
    disk.delete(path);
    disk.syncDirectory(config.dataDirectory());
  }

  /** Deletes the files of an interrupted format. Returns false if they may be anything else. */
  private boolean tryClearDirectory(NodeIdentity identity) throws IOException {
    try (DataDirectory directory = lockDirectory(identity)) {
      NodeIdentity owner = DataDirectory.readIdentity(disk, config.dataDirectory());
      if (DirectoryLocation.hasStarted(directory) || (owner != null && !owner.equals(identity))) {
        return false;
      }
      directory.deleteNodeFiles();
      return true;
    }
  }

  private DataDirectory lockDirectory(NodeIdentity identity) throws IOException {
    return DataDirectory.openUnclaimed(disk, config.dataDirectory(), identity);
  }
}
