package io.revmirror.raft.model;

import org.jspecify.annotations.Nullable;

/**
 * What storage found at start-up. The core decides from it whether the node is verified: it is if
 * there is a marker, {@link Marker#isReachedBy} holds and the membership names its incarnation.
 * Storage must:
 *
 * <ul>
 *   <li>Sync everything it reports. After a process crash, unsynced writes are still readable from
 *       the page cache, and the core acknowledges reported entries as durable.
 *   <li>For an empty disk (a wiped node, or one that joins), persist and report {@link
 *       HardState#LOST}. Only an explicit format executes {@link LogWrite#createInitial}.
 *   <li>For a disk that was copied or has another endpoint, persist {@link HardState#damaged}.
 *   <li>On corruption, first persist {@link HardState#damaged}, then keep any valid checkpoint and
 *       log prefix. A torn, unsynced tail is not corruption.
 * </ul>
 *
 * @param snapshot the checkpoint that the state machine starts from
 * @param log the stored log. If it does not contain the checkpoint's position, the core discards it
 *     through its first {@link LogWrite}.
 * @param marker null if the file is absent, unreadable or belongs to another cluster or node
 */
public record RecoveredState(
    HardState hardState, SnapshotMetadata snapshot, LogSummary log, @Nullable Marker marker) {}
