package io.revmirror.server.storage;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.revmirror.engine.codec.ByteReader;
import io.revmirror.engine.codec.ByteWriter;
import io.revmirror.engine.disk.Disk;
import io.revmirror.engine.disk.DiskFile;
import io.revmirror.protocol.Endpoint;
import io.revmirror.server.disk.DataDirectory;
import io.revmirror.server.log.HardStateFile;
import java.io.IOException;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Where a data directory last ran. One that starts elsewhere may be a copy whose original still
 * exists, so it counts as damaged, and copies alone elect no leader.
 *
 * <p>The location is the node's own entry in {@code members}, unresolved, which tells a copy of the
 * device on another host from its original; and the {@link Disk#getFileId} of an empty file that is
 * never written, which tells a copy of the files from their original.
 */
public final class DirectoryLocation {
  private static final Logger LOGGER = LoggerFactory.getLogger(DirectoryLocation.class);
  private static final String STATE_FILE = "location";
  private static final String ID_FILE = "location-id";

  private DirectoryLocation() {}

  /** Records the present location, after it has marked a directory from another one as damaged. */
  static void updateLocation(DataDirectory directory, Endpoint endpoint) throws IOException {
    String location = endpoint + " " + readFileId(directory);
    ByteReader reader = directory.readState(STATE_FILE);
    if (reader != null) {
      String recordedLocation = new String(reader.readRaw(reader.getRemaining()), UTF_8);
      if (recordedLocation.equals(location)) {
        return;
      }
      LOGGER.warn(
          "The data directory of {} was copied or has another endpoint, so it counts as damaged until a leader admits it. Its endpoint and file id were '{}', and are '{}'",
          directory.getIdentity(),
          recordedLocation,
          location);
      HardStateFile.markDamaged(directory);
    }
    directory.writeState(STATE_FILE, new ByteWriter().writeRaw(location.getBytes(UTF_8)));
  }

  /** Returns whether a node has ever started on the directory. */
  static boolean hasStarted(DataDirectory directory) throws IOException {
    return directory.getDisk().exists(directory.getPath().resolve(ID_FILE));
  }

  /** Lets a stopped node's directory start anywhere once. No copy of it may ever run. */
  public static void deleteLocation(Disk disk, Path dataDirectory) throws IOException {
    disk.delete(dataDirectory.resolve(STATE_FILE));
  }

  private static String readFileId(DataDirectory directory) throws IOException {
    Disk disk = directory.getDisk();
    Path file = directory.getPath().resolve(ID_FILE);
    if (!disk.exists(file)) {
      try (DiskFile created = disk.openForWriting(file)) {
        created.sync();
      }
      directory.sync();
    }
    return disk.getFileId(file);
  }
}
