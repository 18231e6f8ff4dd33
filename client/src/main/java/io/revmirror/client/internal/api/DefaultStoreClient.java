package io.revmirror.client.internal.api;

import io.revmirror.client.StoreClient;
import io.revmirror.client.internal.ClientContext;
import io.revmirror.engine.model.Scope;
import java.util.function.Supplier;

/** A client whose views are on the store nodes. */
final class DefaultStoreClient extends AbstractClient implements StoreClient {

  DefaultStoreClient(Supplier<ClientContext> contextFactory) {
    super(new ClientSupervisor(contextFactory, /* mirrorState= */ null), Scope.ALL);
  }
}
