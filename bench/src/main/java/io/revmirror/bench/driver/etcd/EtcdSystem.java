package io.revmirror.bench.driver.etcd;

import io.revmirror.bench.driver.TargetMirror;
import io.revmirror.bench.driver.TargetSystem;
import io.revmirror.bench.driver.TargetWriter;
import io.revmirror.protocol.security.TlsConfig;
import org.jspecify.annotations.Nullable;

/** Opens the clients of the etcd peer. */
public final class EtcdSystem implements TargetSystem {
  @Override
  public TargetMirror openMirror(String endpoints, @Nullable TlsConfig tls) {
    return EtcdMirror.loadMirror(new EtcdConnection(endpoints, tls));
  }

  @Override
  public TargetWriter openWriter(String endpoints, @Nullable TlsConfig tls) {
    return new EtcdWriter(new EtcdConnection(endpoints, tls));
  }
}
