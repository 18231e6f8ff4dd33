package io.revmirror.client.internal.admin;

import io.revmirror.client.admin.AdminProvider;
import io.revmirror.client.internal.ProcessHistory;
import io.revmirror.protocol.Endpoint;
import io.revmirror.protocol.cluster.ClusterSelector;
import io.revmirror.protocol.runtime.SystemEnvironment;
import io.revmirror.protocol.security.TlsConfig;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Creates administration clients, each with a system environment of its own. */
public final class DefaultAdminProvider implements AdminProvider {
  @Override
  public DefaultAdminClient createClient(
      List<Endpoint> endpoints, @Nullable TlsConfig tlsConfig, @Nullable UUID expectedClusterId) {
    return new DefaultAdminClient(
        new ClusterSelector(endpoints, expectedClusterId),
        SystemEnvironment.create(tlsConfig),
        true,
        ProcessHistory.DEFAULT);
  }
}
