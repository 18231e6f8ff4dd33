package io.revmirror.engine.disk;

import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The in-memory file system of one simulated machine, with fault injection. It promises no more
 * than POSIX: a power loss keeps any subset of the unsynced sectors and directory changes. Files
 * under {@link #MEMORY_DIRECTORY} are not on the disk: only a power loss removes them.
 */
public final class SimulatedDisk implements Disk {
  public static final Path MEMORY_DIRECTORY = Path.of("/dev/shm");

  /** A copy of the files on the disk. */
  public record Image(NavigableMap<Path, byte[]> files) {}

  private record BadSector(Path path, int position) {}

  private record DirectoryChange(Path directory, Runnable persistAction) {}

  private final RandomGenerator random;
  private final NavigableMap<Path, SimulatedInode> files = new TreeMap<>();
  private final NavigableMap<Path, SimulatedInode> durableFiles = new TreeMap<>();
  private final List<DirectoryChange> unsyncedChanges = new ArrayList<>();
  private final Set<Path> directories = new HashSet<>();
  private final Set<Path> locks = new HashSet<>();
  private final Map<SimulatedInode, BadSector> badSectors = new HashMap<>();
  private int processNumber;
  private long capacityBytes = Long.MAX_VALUE;
  private long remainingOperationCount = Long.MAX_VALUE;
  private boolean failsNextSync;
  private boolean failsNextDirectorySync;

  public SimulatedDisk(long seed) {
    random = new SplittableRandom(seed);
  }

  /** Ends the process: handles and locks are gone, and unsynced data stays in the page cache. */
  public synchronized void crashProcess() {
    processNumber++;
    locks.clear();
    remainingOperationCount = Long.MAX_VALUE;
  }

  /** Ends the process, clears the memory directory and keeps none, some or all unsynced data. */
  public synchronized void losePower() {
    crashProcess();
    double survivalProbability = random.nextInt(5) / 4.0;
    unsyncedChanges.stream()
        .filter(_ -> random.nextDouble() < survivalProbability)
        .forEach(change -> change.persistAction().run());
    unsyncedChanges.clear();
    durableFiles.keySet().removeIf(path -> !isOnDisk(path));
    durableFiles.values().forEach(inode -> inode.losePower(random, survivalProbability));
    durableFiles.replaceAll((_, inode) -> new SimulatedInode(inode.read(0, inode.getSize())));
    files.clear();
    files.putAll(durableFiles);
  }

  /** Lets {@code count} more changes succeed, then fails all until a crash or a power loss. */
  public synchronized void failAfterOperations(long count) {
    remainingOperationCount = count;
  }

  /** Returns whether {@link #failAfterOperations} has failed an operation. */
  public synchronized boolean hasFailedOperation() {
    return remainingOperationCount < 0;
  }

  /** Fails the next file sync. Its data stays readable, and is lost at the next power loss. */
  public synchronized void failNextSync() {
    failsNextSync = true;
  }

  /** Fails the next directory sync. The changes stay visible. */
  public synchronized void failNextDirectorySync() {
    failsNextDirectorySync = true;
  }

  /** Fails writes that would grow the files on the disk past {@code capacityBytes} in total. */
  public synchronized void setCapacityBytes(long capacityBytes) {
    this.capacityBytes = capacityBytes;
  }

  public synchronized long getUsedBytes() {
    return listFiles().stream().mapToLong(path -> files.get(path).getSize()).sum();
  }

  /** Returns the files on the disk in ascending order. */
  public synchronized List<Path> listFiles() {
    return files.keySet().stream().filter(SimulatedDisk::isOnDisk).toList();
  }

  /** Fails every read that includes {@code position} of the file that is now at {@code path}. */
  public synchronized void failReadsAt(Path path, int position) throws IOException {
    badSectors.put(getInode(path), new BadSector(path, position));
  }

  /** Flips one bit of the byte at {@code position}. */
  public synchronized void corruptByte(Path path, int position) {
    files.get(path).flipBit(position, random.nextInt(Byte.SIZE));
  }

  /** Flips one bit in a random non-empty file on the disk, if there is one. */
  public synchronized void corruptRandomByte() {
    List<Path> paths = listFiles().stream().filter(path -> files.get(path).getSize() > 0).toList();
    if (!paths.isEmpty()) {
      Path path = paths.get(random.nextInt(paths.size()));
      corruptByte(path, random.nextInt(files.get(path).getSize()));
    }
  }

  public synchronized Image copyImage() {
    NavigableMap<Path, byte[]> contents = new TreeMap<>();
    listFiles()
        .forEach(path -> contents.put(path, files.get(path).read(0, files.get(path).getSize())));
    return new Image(contents);
  }

  /** Ends the process and rolls the disk back to {@code image}. The memory directory is kept. */
  public synchronized void restoreImage(Image image) {
    crashProcess();
    unsyncedChanges.clear();
    durableFiles.clear();
    image.files().forEach((path, content) -> durableFiles.put(path, new SimulatedInode(content)));
    image.files().keySet().forEach(path -> createDirectories(path.getParent()));
    files.keySet().removeIf(SimulatedDisk::isOnDisk);
    files.putAll(durableFiles);
  }

  /** Copies the memory directory of {@code source}, which an {@link Image} omits. */
  public synchronized void copyMemoryFiles(SimulatedDisk source) {
    source.files.forEach(
        (path, inode) -> {
          if (!isOnDisk(path)) {
            files.put(path, new SimulatedInode(inode.read(0, inode.getSize())));
          }
        });
  }

  /** Ends the process and removes every file on the disk. The memory directory is kept. */
  public void wipeFiles() {
    restoreImage(new Image(new TreeMap<>()));
  }

  @Override
  public synchronized DiskFile openForReading(Path path) throws IOException {
    return new OpenFile(getInode(path), isOnDisk(path));
  }

  @Override
  public synchronized DiskFile openForWriting(Path path) throws IOException {
    if (!files.containsKey(path)) {
      requireDirectory(path.getParent());
      changeDirectory(path, null, new SimulatedInode(new byte[0]));
    }
    return openForReading(path);
  }

  @Override
  public synchronized boolean exists(Path path) {
    return files.containsKey(path) || directories.contains(path);
  }

  /** An {@link Image} is a copy of the whole device. */
  @Override
  public String getFileId(Path file) {
    return file.getFileName().toString();
  }

  @Override
  public synchronized long getUsableBytes(Path directory) {
    return capacityBytes == Long.MAX_VALUE
        ? capacityBytes
        : Math.max(0, capacityBytes - getUsedBytes());
  }

  @Override
  public synchronized List<String> listNames(Path directory) throws IOException {
    requireDirectory(directory);
    return files.keySet().stream()
        .filter(path -> path.getParent().equals(directory))
        .map(path -> path.getFileName().toString())
        .toList();
  }

  @Override
  public synchronized void createDirectories(Path directory) {
    for (Path path = directory; path != null; path = path.getParent()) {
      directories.add(path);
    }
  }

  @Override
  public synchronized void rename(Path source, Path target) throws IOException {
    changeDirectory(target, source, getInode(source));
  }

  @Override
  public synchronized void delete(Path path) throws IOException {
    if (files.containsKey(path)) {
      countOperation();
      files.remove(path);
      unsyncedChanges.add(new DirectoryChange(path.getParent(), () -> durableFiles.remove(path)));
    }
  }

  @Override
  public synchronized void syncDirectory(Path directory) throws IOException {
    countOperation();
    if (failsNextDirectorySync) {
      failsNextDirectorySync = false;
      throw new IOException("simulated directory sync failure");
    }
    Predicate<DirectoryChange> isInDirectory = change -> change.directory().equals(directory);
    unsyncedChanges.stream().filter(isInDirectory).forEach(change -> change.persistAction().run());
    unsyncedChanges.removeIf(isInDirectory);
  }

  @Override
  public synchronized Closeable acquireLock(Path path) throws IOException {
    if (!locks.add(path)) {
      throw new IOException(path + " is locked");
    }
    int ownerNumber = processNumber;
    return () -> releaseLock(path, ownerNumber);
  }

  private synchronized void releaseLock(Path path, int ownerNumber) {
    if (ownerNumber == processNumber) {
      locks.remove(path);
    }
  }

  private void changeDirectory(Path addedPath, @Nullable Path removedPath, SimulatedInode inode)
      throws IOException {
    countOperation();
    Consumer<Map<Path, SimulatedInode>> change =
        entries -> {
          if (removedPath != null) {
            entries.remove(removedPath);
          }
          entries.put(addedPath, inode);
        };
    change.accept(files);
    unsyncedChanges.add(
        new DirectoryChange(addedPath.getParent(), () -> change.accept(durableFiles)));
  }

  private SimulatedInode getInode(Path path) throws IOException {
    if (!files.containsKey(path)) {
      throw new NoSuchFileException(path.toString());
    }
    return files.get(path);
  }

  private void requireDirectory(Path directory) throws IOException {
    if (!directories.contains(directory)) {
      throw new NoSuchFileException(String.valueOf(directory));
    }
  }

  private void countOperation() throws IOException {
    if (--remainingOperationCount < 0) {
      throw new IOException("simulated I/O error");
    }
  }

  private static boolean isOnDisk(Path path) {
    return !path.startsWith(MEMORY_DIRECTORY);
  }

  private final class OpenFile implements DiskFile {
    private final SimulatedInode inode;
    private final boolean usesCapacity;
    private final int ownerNumber = processNumber;
    private volatile boolean closed;

    OpenFile(SimulatedInode inode, boolean usesCapacity) {
      this.inode = inode;
      this.usesCapacity = usesCapacity;
    }

    @Override
    public long getSize() throws IOException {
      synchronized (SimulatedDisk.this) {
        requireOpen();
        return inode.getSize();
      }
    }

    @Override
    public byte[] read(long position, int length) throws IOException {
      synchronized (SimulatedDisk.this) {
        if (position + length > getSize()) {
          throw new EOFException("the file ends before offset " + (position + length));
        }
        BadSector sector = badSectors.get(inode);
        if (sector != null
            && sector.position() >= position
            && sector.position() < position + length) {
          throw new IOException("simulated I/O error in " + sector.path());
        }
        return inode.read((int) position, length);
      }
    }

    @Override
    public void write(long position, byte[] source, int offset, int length) throws IOException {
      synchronized (SimulatedDisk.this) {
        long growthBytes = position + length - getSize();
        countOperation();
        if (usesCapacity
            && growthBytes > 0
            && capacityBytes < Long.MAX_VALUE
            && getUsedBytes() + growthBytes > capacityBytes) {
          throw new IOException("No space left on device");
        }
        inode.write(Math.toIntExact(position), source, offset, length);
      }
    }

    @Override
    public void truncate(long size) throws IOException {
      synchronized (SimulatedDisk.this) {
        if (size < getSize()) {
          countOperation();
          inode.truncate((int) size);
        }
      }
    }

    @Override
    public void sync() throws IOException {
      synchronized (SimulatedDisk.this) {
        requireOpen();
        countOperation();
        if (failsNextSync) {
          failsNextSync = false;
          inode.markClean();
          throw new IOException("simulated sync failure");
        }
        inode.sync();
      }
    }

    @Override
    public void close() {
      closed = true;
    }

    private void requireOpen() throws IOException {
      if (closed || processNumber != ownerNumber) {
        throw new IOException("the file is closed");
      }
    }
  }
}
