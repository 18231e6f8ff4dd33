package io.revmirror.client;

import org.jspecify.annotations.Nullable;

/**
 * The result of a read.
 *
 * @param value what the callback returned
 * @param revision the revision that it read
 */
public record ReadResult<T extends @Nullable Object>(T value, long revision) {}
