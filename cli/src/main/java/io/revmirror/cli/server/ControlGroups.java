package io.revmirror.cli.server;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/**
 * Reads the memory limits of control groups. The JVM sizes its heap by the lowest limit in the
 * hierarchy, but with cgroup v2 its management API reports only that of the process's own group.
 */
final class ControlGroups {
  private ControlGroups() {}

  /**
   * Returns the lowest limit of the process's group and its ancestors, or {@link Long#MAX_VALUE}.
   *
   * @param root the directory that holds {@code proc} and {@code sys}
   */
  static long readMemoryLimit(Path root) throws IOException {
    Path groupsFile = root.resolve("proc/self/cgroup");
    Path mount = root.resolve("sys/fs/cgroup");
    long limitBytes = Long.MAX_VALUE;
    for (String line :
        Files.exists(groupsFile) ? Files.readAllLines(groupsFile) : List.<String>of()) {
      String[] fields = line.split(":", 3); // id:controllers:path
      if (fields[1].isEmpty()) {
        limitBytes = Math.min(limitBytes, readLowestLimit(mount, fields[2], "memory.max"));
      } else if (List.of(fields[1].split(",")).contains("memory")) {
        limitBytes =
            Math.min(
                limitBytes,
                readLowestLimit(mount.resolve(fields[1]), fields[2], "memory.limit_in_bytes"));
      }
    }
    return limitBytes;
  }

  /** A container may see only a part of the hierarchy, so any file may be absent. */
  private static long readLowestLimit(Path mount, String groupPath, String fileName)
      throws IOException {
    long limitBytes = Long.MAX_VALUE;
    for (Path group = Path.of(mount + groupPath).normalize();
        group != null && group.startsWith(mount);
        group = group.getParent()) {
      Path file = group.resolve(fileName);
      String text = Files.isReadable(file) ? Files.readString(file).strip() : "max";
      if (text.matches("[0-9]{1,18}")) {
        limitBytes = Math.min(limitBytes, Long.parseLong(text));
      }
    }
    return limitBytes;
  }
}
