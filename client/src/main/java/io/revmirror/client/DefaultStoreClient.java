package io.revmirror.client;

import io.revmirror.client.internal.ClientContext;
import io.revmirror.client.internal.cluster.ClusterConnections;
import io.revmirror.client.internal.commit.StreamedOutcomes;
import io.revmirror.client.internal.remote.RemoteBackend;

/** Assembles a client whose views are on the store nodes. */
final class DefaultStoreClient extends AbstractClient implements StoreClient {

  private DefaultStoreClient(ClientContext context, ClusterConnections cluster) {
    super(
        context,
        cluster,
        new RemoteBackend(context, cluster),
        new StreamedOutcomes(/* stream= */ null));
  }

  static StoreClient start(ClientContext context) {
    StoreClient client = new DefaultStoreClient(context, new ClusterConnections(context));
    context.start();
    return client;
  }
}
