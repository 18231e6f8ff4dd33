package io.revmirror.systemtests.faults.worker;

import io.etcd.jetcd.Client;
import io.etcd.jetcd.ClientBuilder;
import io.revmirror.protocol.Endpoint;
import io.revmirror.protocol.security.TlsConfig;
import java.nio.file.Path;
import java.util.List;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/** Creates jetcd clients that send each request once, to any node. */
public final class EtcdClients {
  private EtcdClients() {}

  public static Client createClient(List<Endpoint> endpoints, @Nullable Path tlsDirectory)
      throws SSLException {
    String scheme = tlsDirectory == null ? "http://" : "https://";
    ClientBuilder builder =
        Client.builder()
            .endpoints(endpoints.stream().map(endpoint -> scheme + endpoint).toArray(String[]::new))
            .loadBalancerPolicy("round_robin")
            .waitForReady(false)
            .retryMaxAttempts(0)
            .maxInboundMessageSize(Integer.MAX_VALUE);
    if (tlsDirectory != null) {
      TlsConfig tls = TlsConfig.ofDirectory(tlsDirectory);
      // gRPC verifies one host name for all endpoints, so every node's certificate must have it.
      builder
          .authority(endpoints.getFirst().host())
          .sslContext(
              context ->
                  context
                      .trustManager(tls.caFile().toFile())
                      .keyManager(tls.certificateFile().toFile(), tls.keyFile().toFile()));
    }
    return builder.build();
  }
}
