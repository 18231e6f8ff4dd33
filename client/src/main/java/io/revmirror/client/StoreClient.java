package io.revmirror.client;

/**
 * A client that holds no copy of the data, for batch jobs and tools. Every read is a fresh read
 * served by a store node, and long scans are fetched page by page at one revision.
 */
public interface StoreClient extends Client {

  /** Returns a builder with default settings. */
  static StoreClientBuilder builder() {
    return new StoreClientBuilder();
  }
}
