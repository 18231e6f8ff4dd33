package io.revmirror.client;

/** Builds a {@link StoreClient}. */
public final class StoreClientBuilder extends ClientBuilder<StoreClientBuilder> {

  StoreClientBuilder() {}

  /** Returns a client at once, even while the store is down. It connects in the background. */
  public StoreClient connect() {
    return getProvider().startStoreClient(createSettings());
  }

  @Override
  StoreClientBuilder getThis() {
    return this;
  }
}
