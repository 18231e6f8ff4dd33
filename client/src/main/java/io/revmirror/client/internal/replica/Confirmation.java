package io.revmirror.client.internal.replica;

import io.revmirror.client.internal.read.StalenessBound;
import io.revmirror.engine.Engine;

/**
 * Proof that {@code engine}, from {@code revision} on, holds every commit saved before the local
 * time {@code probeSentNanos}. Readers get all of it with one volatile load.
 *
 * @param probeSequence the number of the probe; it also answers for all earlier probes
 */
record Confirmation(Engine engine, long revision, long probeSequence, long probeSentNanos) {

  boolean isFreshAt(long nowNanos) {
    return nowNanos - probeSentNanos <= StalenessBound.MAX_STALENESS_NANOS;
  }
}
