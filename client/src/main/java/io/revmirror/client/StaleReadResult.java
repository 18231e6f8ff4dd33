package io.revmirror.client;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * The result of {@link Mirror#readStale}.
 *
 * @param value what the callback returned
 * @param revision the revision that it read
 * @param staleness {@code revision} includes every commit that was saved more than this long before
 *     the callback returned
 */
public record StaleReadResult<T extends @Nullable Object>(
    T value, long revision, Duration staleness) {}
