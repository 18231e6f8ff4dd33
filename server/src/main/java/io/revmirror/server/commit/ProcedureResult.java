package io.revmirror.server.commit;

/**
 * The result of a procedure whose reads and writes have committed.
 *
 * @param revision the revision of its commit, or the revision that it read if it changed nothing
 * @param evaluatedRevision the revision of its draft before the first write
 * @param revisionShift the number of unrelated commits that overtook it
 */
public record ProcedureResult<T>(
    T value, long revision, long evaluatedRevision, long revisionShift) {}
