package io.revmirror.client;

/**
 * The final outcome of a commit attempt.
 *
 * @param committed whether it took effect; if not, it never will
 * @param revision its revision, or 0 if it did not commit
 */
public record CommitOutcome(boolean committed, long revision) {}
