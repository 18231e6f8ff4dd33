package io.revmirror.client;

/**
 * A declared key prefix, which a partial mirror can hold without the rest of the store.
 *
 * @param prefix in UTF-8
 * @param progressPercent how far most of the reachable nodes have prepared it, from 0 to 100
 * @param subscriberCount the partial mirrors and watchers that stream it from those nodes
 */
public record Keyspace(String prefix, long rowCount, int progressPercent, int subscriberCount) {
  /** Returns whether a mirror can load it. */
  public boolean isReady() {
    return progressPercent == 100;
  }
}
