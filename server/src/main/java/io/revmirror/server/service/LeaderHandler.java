package io.revmirror.server.service;

import java.util.concurrent.CompletableFuture;

/** Executes the requests of {@link StoreService#callLeader} on the leader. It must not block. */
@FunctionalInterface
public interface LeaderHandler {

  /**
   * It is called again after it fails with {@code NOT_LEADER} or {@code TIMEOUT}, which must mean
   * that the request had no effect.
   *
   * @param deadline that of the sender. Check it in {@link
   *     io.revmirror.server.commit.Procedure#checkAdmission}.
   */
  CompletableFuture<byte[]> executeRequest(byte[] request, ForwardedDeadline deadline);
}
