package io.revmirror.bench.driver;

import io.revmirror.protocol.security.TlsConfig;
import org.jspecify.annotations.Nullable;

/** Opens the clients of one system under test. */
public interface TargetSystem {
  /** Connects a mirror and waits until it serves reads. */
  TargetMirror openMirror(String endpoints, @Nullable TlsConfig tls);

  TargetWriter openWriter(String endpoints, @Nullable TlsConfig tls);
}
