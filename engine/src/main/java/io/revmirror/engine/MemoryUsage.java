package io.revmirror.engine;

/**
 * The off-heap memory of an {@link Engine}.
 *
 * @param reservedBytes obtained from the operating system
 * @param allocatedBytes the part of {@code reservedBytes} that holds data
 * @param retainedBytes the part of {@code allocatedBytes} that only older revisions use
 * @param symbolTableCount the tables that coded values need, which are on the heap
 */
public record MemoryUsage(
    long reservedBytes, long allocatedBytes, long retainedBytes, int symbolTableCount) {}
