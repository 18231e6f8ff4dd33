package io.revmirror.systemtests.faults.testbed;

import io.revmirror.protocol.security.Role;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Locale;
import java.util.UUID;

/** The certificates of a local cluster. All nodes share one. */
public record Certificates(Path directory) {
  static Certificates createIn(Path directory) throws IOException {
    Programs.runRevmirror("certs", "create", "--dir=" + directory, "--node=127.0.0.1,localhost");
    return new Certificates(directory);
  }

  /** Returns the directory of the certificate that has {@code role} and no key prefix. */
  public Path getDirectory(Role role) {
    return directory.resolve(role == Role.NODE ? "node-1" : role.name().toLowerCase(Locale.ROOT));
  }

  /** Issues a certificate that may read and write only under {@code keyPrefix}. */
  public Path issueWriter(String keyPrefix) throws IOException {
    String name = "writer-" + UUID.randomUUID();
    Programs.runRevmirror(
        "certs", "issue", name, "--dir=" + directory, "--role=writer", "--prefix=" + keyPrefix);
    return directory.resolve(name);
  }
}
