package io.revmirror.server.disk;

import io.revmirror.engine.codec.ByteReader;
import io.revmirror.engine.codec.ByteWriter;
import io.revmirror.engine.disk.Disk;
import io.revmirror.engine.disk.DiskFile;
import io.revmirror.engine.disk.SnapshotFileWriter;
import io.revmirror.protocol.admin.LogHistory.RetiredLog;
import io.revmirror.raft.model.LogPosition;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A locked data directory. Methods block, and are thread-safe for distinct file names. */
public final class DataDirectory implements Closeable {
  public static final String HARD_STATE_FILE = "hard-state";
  public static final String SEGMENT_PREFIX = "log-";
  public static final String CHECKPOINT_PREFIX = "checkpoint-";
  private static final Logger LOGGER = LoggerFactory.getLogger(DataDirectory.class);
  private static final String IDENTITY_FILE = "identity";
  private static final String RECOVERY_FILE = "recovery";
  private static final String SUCCESSOR_FILE = "successor";
  private static final String RETIRED_DIRECTORY_PREFIX = "retired-by-";
  private static final String LOCK_FILE = "lock";
  private static final String RESTORE_FILE = "restoring";

  /** Exists from the end of a restore until a node first opens the directory. */
  private static final String UNOPENED_RESTORE_FILE = "restored";

  private static final String PROBE_FILE = "sync-probe";
  private static final String QUARANTINE_SUFFIX = ".damaged";
  private static final String NUMBER_PATTERN = "\\d{12}";
  private static final String DATA_FILE_PATTERN =
      "(" + SEGMENT_PREFIX + "|" + CHECKPOINT_PREFIX + ")" + NUMBER_PATTERN;

  private final Disk disk;
  private final Path path;
  private final NodeIdentity identity;
  private final Closeable lock;
  private volatile RecoveryRecord recovery = RecoveryRecord.NONE;

  private DataDirectory(Disk disk, Path path, NodeIdentity identity) throws IOException {
    this.disk = disk;
    this.path = path;
    this.identity = identity;
    disk.createDirectories(path);
    this.lock = disk.acquireLock(path.resolve(LOCK_FILE));
  }

  /**
   * Locks the directory and deletes incomplete files. An empty one is assigned to {@code identity}.
   *
   * @throws IOException if it is in use, or belongs to another or an unknown node
   */
  public static DataDirectory open(Disk disk, Path path, NodeIdentity identity) throws IOException {
    DataDirectory directory = new DataDirectory(disk, path, identity);
    try {
      if (disk.exists(path.resolve(RESTORE_FILE))) {
        throw new IOException(
            "data directory "
                + path
                + " holds an interrupted restore; repeat the restore, or empty it");
      }
      directory.readRecovery();
      directory.claimIdentity();
      for (String name : directory.listDataFiles(SnapshotFileWriter.TEMPORARY_SUFFIX)) {
        disk.delete(path.resolve(name));
      }
      directory.deleteUnopenedRestoreFile();
      // A rename by a process that crashed may be visible without being durable.
      directory.sync();
      return directory;
    } catch (IOException e) {
      directory.close();
      throw e;
    }
  }

  /**
   * Locks a directory that is unused or holds an interrupted restore, and clears it. Until {@link
   * #completeRestore}, {@link #open} refuses it.
   *
   * @param isReplaceable accepts the owners whose complete restore may be cleared too, unless a
   *     node has opened it. A restore can be killed before it reports its cluster id.
   */
  public static DataDirectory openForRestore(
      Disk disk, Path path, NodeIdentity identity, Predicate<NodeIdentity> isReplaceable)
      throws IOException {
    Path restoreFile = path.resolve(RESTORE_FILE);
    DataDirectory directory = new DataDirectory(disk, path, identity);
    try {
      if (!disk.exists(restoreFile) && !directory.holdsUnopenedRestore(isReplaceable)) {
        requireUnused(disk, path);
      }
      disk.openForWriting(restoreFile).close();
      directory.sync();
      directory.deleteNodeFiles();
      directory.claimIdentity();
      return directory;
    } catch (IOException e) {
      directory.close();
      throw e;
    }
  }

  /** Locks the directory without assigning it to {@code identity}. */
  public static DataDirectory openUnclaimed(Disk disk, Path path, NodeIdentity identity)
      throws IOException {
    return new DataDirectory(disk, path, identity);
  }

  /** Like {@link #requireUnused}, but files that were set aside count too. */
  public void requireNoData() throws IOException {
    for (String name : disk.listNames(path)) {
      if (isNodeFile(name)
          || name.equals(RESTORE_FILE)
          || name.endsWith(QUARANTINE_SUFFIX)
          || name.startsWith(RETIRED_DIRECTORY_PREFIX)) {
        throw new IOException("data directory " + path + " holds " + name);
      }
    }
  }

  /** Deletes the identity, the hard state, the log and the checkpoints. */
  public void deleteNodeFiles() throws IOException {
    for (String name : disk.listNames(path)) {
      if (isNodeFile(name)) {
        disk.delete(path.resolve(name));
      }
    }
  }

  public static void requireUnused(Disk disk, Path path) throws IOException {
    if (isUsed(disk, path)) {
      throw new IOException("data directory " + path + " already holds a node's data");
    }
  }

  /** Returns the owner of the directory, or null if no readable file names one. */
  public static @Nullable NodeIdentity readIdentity(Disk disk, Path path) throws IOException {
    for (String name : List.of(RECOVERY_FILE, IDENTITY_FILE, HARD_STATE_FILE)) {
      StateRecord record = StateRecord.readFile(disk, path.resolve(name));
      if (record != null) {
        return record.identity();
      }
    }
    return null;
  }

  /** Returns whether a node has ever used the directory. */
  public static boolean isUsed(Disk disk, Path path) throws IOException {
    return disk.exists(path) && disk.listNames(path).stream().anyMatch(DataDirectory::isNodeFile);
  }

  private static boolean isNodeFile(String name) {
    return name.equals(IDENTITY_FILE)
        || name.equals(RECOVERY_FILE)
        || name.equals(HARD_STATE_FILE)
        || name.matches(DATA_FILE_PATTERN);
  }

  public void completeRestore() throws IOException {
    disk.rename(path.resolve(RESTORE_FILE), path.resolve(UNOPENED_RESTORE_FILE));
    sync();
  }

  public RecoveryRecord getRecovery() {
    return recovery;
  }

  /** Returns whether files of {@code clusterId} are valid here, as a predecessor's are. */
  public boolean isOwnClusterId(UUID clusterId) {
    return clusterId.equals(identity.clusterId()) || recovery.predecessorIds().contains(clusterId);
  }

  /** Returns the clusters that the directory belonged to before recoveries, without locking it. */
  public static List<UUID> readPredecessorIds(Disk disk, Path path) throws IOException {
    return readRecovery(disk, path).predecessorIds();
  }

  /** Saves {@code record}. From the next start on, the directory belongs to {@code clusterId}. */
  public void writeRecovery(UUID clusterId, RecoveryRecord record) throws IOException {
    writeRecord(path, RECOVERY_FILE, createRecoveryFile(clusterId, record));
    recovery = record;
  }

  /** Returns whether {@link #markReplaced} was called for the directory. */
  public static boolean isReplaced(Disk disk, Path path) throws IOException {
    return disk.exists(path.resolve(SUCCESSOR_FILE));
  }

  /** Makes every later start fail, and returns the explanation. */
  public String markReplaced(UUID successorId) throws IOException {
    writeState(SUCCESSOR_FILE, new ByteWriter().writeUuid(successorId));
    return describeReplacement(successorId);
  }

  /** Moves the log and the checkpoints into a subdirectory, on which the node could start. */
  public void retireDataFiles() throws IOException {
    StateRecord hardState = StateRecord.readFile(disk, path.resolve(HARD_STATE_FILE));
    if (hardState != null) {
      Path retiredPath = createRetiredDirectory();
      writeRecord(retiredPath, HARD_STATE_FILE, hardState);
      RecoveryRecord record = recovery.toRetiredRecord();
      writeRecord(
          retiredPath, RECOVERY_FILE, createRecoveryFile(hardState.identity().clusterId(), record));
    }
    retireFiles(listDataFiles(""));
  }

  /** Returns the logs of {@link #retireDataFiles} whose subdirectories still exist. */
  public List<RetiredLog> listRetiredLogs() throws IOException {
    List<UUID> clusterIds = new ArrayList<>(recovery.predecessorIds());
    clusterIds.add(identity.clusterId());
    List<RetiredLog> logs = new ArrayList<>();
    for (UUID clusterId : clusterIds) {
      Path retiredPath = getRetiredPath(clusterId);
      LogPosition position = readRecovery(disk, retiredPath).position();
      if (position.index() > 0) {
        logs.add(new RetiredLog(retiredPath.toString(), position.term(), position.index()));
      }
    }
    return logs;
  }

  /** Keeps the quarantined files, which a node deletes once it counts as undamaged. */
  public void retireQuarantinedFiles() throws IOException {
    retireFiles(listDataFiles(QUARANTINE_SUFFIX));
  }

  private void retireFiles(List<String> names) throws IOException {
    if (names.isEmpty()) {
      return;
    }
    Path retiredPath = createRetiredDirectory();
    LOGGER.warn(
        "Moving {} files into {}; delete it once it is not needed", names.size(), retiredPath);
    for (String name : names) {
      disk.rename(path.resolve(name), retiredPath.resolve(name));
    }
    disk.syncDirectory(retiredPath);
    sync();
  }

  private Path getRetiredPath(UUID successorId) {
    return path.resolve(RETIRED_DIRECTORY_PREFIX + successorId);
  }

  private Path createRetiredDirectory() throws IOException {
    Path retiredPath = getRetiredPath(identity.clusterId());
    disk.createDirectories(retiredPath);
    return retiredPath;
  }

  private StateRecord createRecoveryFile(UUID clusterId, RecoveryRecord record) {
    return new StateRecord(
        new NodeIdentity(clusterId, identity.nodeId()), record.encode().toByteArray());
  }

  private static RecoveryRecord readRecovery(Disk disk, Path path) throws IOException {
    StateRecord record = StateRecord.readFile(disk, path.resolve(RECOVERY_FILE));
    return record == null
        ? RecoveryRecord.NONE
        : RecoveryRecord.readFrom(new ByteReader(record.payload()));
  }

  private void readRecovery() throws IOException {
    recovery = readRecovery(disk, path);
    ByteReader successor = readState(SUCCESSOR_FILE);
    if (successor != null) {
      throw new IOException(describeReplacement(successor.readUuid()));
    }
  }

  private String describeReplacement(UUID successorId) {
    return "cluster %s was recovered as %s without node %d; keep a copy of %s, which may hold lost commits, then empty it and add the machine with a new node id. If that was a copy or a mistake, stop the recovered cluster and delete %s"
        .formatted(
            identity.clusterId(),
            successorId,
            identity.nodeId(),
            path,
            path.resolve(SUCCESSOR_FILE));
  }

  public Path getPath() {
    return path;
  }

  public Disk getDisk() {
    return disk;
  }

  /**
   * Returns the free space, or {@link Long#MAX_VALUE} if only a write can tell: a file system
   * reports 0 also if it has no fixed size, or if blocks remain for a privileged user. Blocks.
   */
  public long estimateFreeBytes() {
    long usableBytes = disk.getUsableBytes(path);
    return usableBytes > 0 ? usableBytes : Long.MAX_VALUE;
  }

  public NodeIdentity getIdentity() {
    return identity;
  }

  /** Returns the path of a segment or checkpoint. */
  public Path getFilePath(String prefix, long number) {
    return path.resolve(String.format(Locale.ROOT, "%s%012d", prefix, number));
  }

  /** Returns the numbers of the segments or checkpoints in ascending order. */
  public List<Long> listFileNumbers(String prefix) throws IOException {
    return disk.listNames(path).stream()
        .filter(name -> name.matches(prefix + NUMBER_PATTERN))
        .map(name -> Long.valueOf(name.substring(prefix.length())))
        .toList();
  }

  /** Returns the payload of a state file, or null if it is absent, damaged or another node's. */
  public @Nullable ByteReader readState(String name) throws IOException {
    StateRecord record = StateRecord.readFile(disk, path.resolve(name));
    return record != null
            && record.identity().nodeId() == identity.nodeId()
            && isOwnClusterId(record.identity().clusterId())
        ? new ByteReader(record.payload())
        : null;
  }

  /** Replaces a state file atomically and durably. */
  public void writeState(String name, ByteWriter payload) throws IOException {
    writeRecord(path, name, new StateRecord(identity, payload.toByteArray()));
  }

  private void writeRecord(Path directory, String name, StateRecord record) throws IOException {
    Path temporaryPath = directory.resolve(name + SnapshotFileWriter.TEMPORARY_SUFFIX);
    try (DiskFile file = disk.openForWriting(temporaryPath)) {
      file.truncate(0);
      file.write(0, record.encode());
      file.sync();
    }
    disk.rename(temporaryPath, directory.resolve(name));
    disk.syncDirectory(directory);
  }

  /** Overwrites a state file of a fixed size without a sync. A power loss may undo or damage it. */
  public void overwriteState(String name, ByteWriter payload) throws IOException {
    try (DiskFile file = disk.openForWriting(path.resolve(name))) {
      file.write(0, new StateRecord(identity, payload.toByteArray()).encode());
    }
  }

  /**
   * Writes, syncs and deletes a new file, which needs free space as a vote does. The sync of an
   * unchanged file need not reach the device.
   */
  public void writeProbeFile() throws IOException {
    try (DiskFile file = disk.openForWriting(path.resolve(PROBE_FILE))) {
      file.write(0, new byte[1]);
      file.sync();
    } finally {
      disk.delete(path.resolve(PROBE_FILE));
    }
  }

  /** Sets an unusable file aside, because it may hold the only copy of some data. */
  public void quarantineFile(Path file) throws IOException {
    renameWithSuffix(file, QUARANTINE_SUFFIX);
  }

  /** Sets a copy of a damaged file aside before the file is shortened to its valid prefix. */
  public void quarantineCopy(Path file) throws IOException {
    try (DiskFile source = disk.openForReading(file);
        DiskFile copy =
            disk.openForWriting(file.resolveSibling(file.getFileName() + QUARANTINE_SUFFIX))) {
      copy.write(0, source.read(0, Math.toIntExact(source.getSize())));
      copy.sync();
    }
    sync();
  }

  public void deleteQuarantinedFiles() throws IOException {
    for (String name : listDataFiles(QUARANTINE_SUFFIX)) {
      disk.delete(path.resolve(name));
    }
  }

  public void sync() throws IOException {
    disk.syncDirectory(path);
  }

  @Override
  public void close() throws IOException {
    lock.close();
  }

  Path renameWithSuffix(Path file, String suffix) throws IOException {
    Path target = file.resolveSibling(file.getFileName() + suffix);
    disk.rename(file, target);
    sync();
    return target;
  }

  private boolean holdsUnopenedRestore(Predicate<NodeIdentity> ownerFilter) throws IOException {
    NodeIdentity owner =
        disk.exists(path.resolve(UNOPENED_RESTORE_FILE)) ? readIdentity(disk, path) : null;
    return owner != null && ownerFilter.test(owner);
  }

  private void deleteUnopenedRestoreFile() throws IOException {
    Path file = path.resolve(UNOPENED_RESTORE_FILE);
    if (disk.exists(file)) {
      disk.delete(file);
    }
  }

  private List<String> listDataFiles(String suffix) throws IOException {
    return disk.listNames(path).stream()
        .filter(name -> name.matches(DATA_FILE_PATTERN + Pattern.quote(suffix)))
        .toList();
  }

  private void claimIdentity() throws IOException {
    NodeIdentity owner = readIdentity(disk, path);
    if (owner == null) {
      for (String name : listDataFiles("")) {
        LOGGER.warn("Setting {} aside: no readable file in {} names its cluster", name, path);
        quarantineFile(path.resolve(name));
      }
    }
    if (owner != null && !owner.equals(identity)) {
      throw new IOException(
          "data directory " + path + " belongs to " + owner + ", expected " + identity);
    }
    StateRecord record = StateRecord.readFile(disk, path.resolve(IDENTITY_FILE));
    if (record == null || !record.identity().equals(identity)) {
      writeState(IDENTITY_FILE, new ByteWriter());
    }
  }
}
