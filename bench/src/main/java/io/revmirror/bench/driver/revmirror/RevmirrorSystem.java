package io.revmirror.bench.driver.revmirror;

import io.revmirror.bench.driver.TargetMirror;
import io.revmirror.bench.driver.TargetSystem;
import io.revmirror.bench.driver.TargetWriter;
import io.revmirror.client.Mirror;
import io.revmirror.client.MirrorBuilder;
import io.revmirror.protocol.security.TlsConfig;
import java.io.File;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** Opens Revmirror's clients with default settings. */
public final class RevmirrorSystem implements TargetSystem {
  /** A whole fleet starts at once, so a mirror may wait long for its turn to load. */
  private static final Duration CONNECT_TIMEOUT = Duration.ofMinutes(15);

  public static MirrorBuilder createMirrorBuilder(String endpoints, @Nullable TlsConfig tls) {
    return Mirror.builder().endpoints(endpoints).tls(tls).connectTimeout(CONNECT_TIMEOUT);
  }

  @Override
  public TargetMirror openMirror(String endpoints, @Nullable TlsConfig tls) {
    return new RevmirrorMirror(createMirrorBuilder(endpoints, tls).connect());
  }

  @Override
  public TargetWriter openWriter(String endpoints, @Nullable TlsConfig tls) {
    return new RevmirrorWriter(endpoints, tls);
  }

  /** Returns the file name of the client library, which includes its version. */
  public static String getLibraryName() {
    return new File(Mirror.class.getProtectionDomain().getCodeSource().getLocation().getPath())
        .getName();
  }
}
