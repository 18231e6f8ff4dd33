package io.revmirror.client.internal.trace;

import io.revmirror.client.TransactionTrace;
import java.time.Duration;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A receiver of traces.
 *
 * @param minLatency null to get the sample; otherwise the latency from which it gets every
 *     transaction, besides the failed ones
 */
public record TraceListener(@Nullable Duration minLatency, Consumer<TransactionTrace> consumer) {
  boolean acceptsTransaction(boolean isSampled, boolean isFailed, Duration latency) {
    return minLatency == null
        ? isSampled && !isFailed
        : isFailed || latency.compareTo(minLatency) >= 0;
  }
}
