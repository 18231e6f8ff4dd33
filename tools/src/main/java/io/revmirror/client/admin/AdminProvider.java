package io.revmirror.client.admin;

import io.revmirror.protocol.Endpoint;
import io.revmirror.protocol.security.TlsConfig;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Like {@link io.revmirror.client.ClientProvider}, for this package. */
public interface AdminProvider {
  AdminClient createClient(
      List<Endpoint> endpoints, @Nullable TlsConfig tlsConfig, @Nullable UUID expectedClusterId);
}
