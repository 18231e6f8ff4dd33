package io.revmirror.server.service;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.revmirror.protocol.ErrorCode;
import io.revmirror.protocol.Failure;
import io.revmirror.protocol.runtime.EventLoop;
import io.revmirror.protocol.security.Identity;
import org.jspecify.annotations.Nullable;

/**
 * Suspends the open views and streams of one client while {@link StoreService#findRowRefusal}
 * refuses it, so that they outlast a failover or a pause of this node. Confined to its loop.
 */
public final class RowGate {
  /** A recovering node fails each confirmation at once. */
  private static final long RETRY_DELAY_NANOS = MILLISECONDS.toNanos(50);

  /** Runs on the loop, once after any number of calls of {@link #isOpen} that returned false. */
  public interface Listener {
    /** {@code failure} is null if a majority has confirmed this node's revoked identities. */
    void onConfirmationEnded(@Nullable Failure failure);
  }

  private final StoreService store;
  private final Identity identity;
  private final EventLoop loop;
  private final Listener listener;
  private boolean isConfirming;

  public RowGate(StoreService store, Identity identity, EventLoop loop, Listener listener) {
    this.store = store;
    this.identity = identity;
    this.loop = loop;
    this.listener = listener;
  }

  /**
   * Returns whether rows may be sent now. Otherwise it requests a confirmation, if one can help.
   */
  public boolean isOpen() {
    Failure refusal = store.findRowRefusal(identity);
    if (refusal != null && refusal.code() == ErrorCode.NOT_READY && !isConfirming) {
      isConfirming = true;
      store
          .getRaft()
          .getReadBarrier()
          .waitUntilCurrent(
              () -> loop.execute(() -> endConfirmation(null)),
              failure -> loop.schedule(RETRY_DELAY_NANOS, () -> endConfirmation(failure)));
    }
    return refusal == null;
  }

  private void endConfirmation(@Nullable Failure failure) {
    isConfirming = false;
    listener.onConfirmationEnded(failure);
  }
}
