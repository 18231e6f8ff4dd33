package io.revmirror.bench.coordinator;

import io.revmirror.bench.data.Dataset;
import io.revmirror.bench.driver.TargetCluster;
import io.revmirror.bench.driver.TargetWriter;
import io.revmirror.client.admin.AdminClient;
import io.revmirror.protocol.Endpoint;
import io.revmirror.protocol.security.TlsConfig;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The store of a run, with the data set loaded.
 *
 * @param writer the coordinator's own client
 * @param cluster the store's processes, if the run started them
 */
public record LoadedStore(
    Dataset dataset,
    String endpoints,
    @Nullable TlsConfig tls,
    TargetWriter writer,
    Optional<TargetCluster> cluster) {
  /** Opens an administrative client of a Revmirror store; the caller closes it. */
  public AdminClient openAdminClient() {
    return AdminClient.create(Endpoint.parseList(endpoints), tls);
  }

  /** Starts the nodes of a local cluster that have exited, and waits until all are ready. */
  public void restoreLocalNodes() throws Exception {
    if (cluster.isPresent()) {
      cluster.get().startNodes();
    }
  }
}
