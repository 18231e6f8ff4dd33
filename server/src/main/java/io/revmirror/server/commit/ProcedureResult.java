package io.revmirror.server.commit;

/**
 * The result of a procedure whose reads and writes have committed.
 *
 * @param revision the revision of its commit, or the revision that it read if it changed nothing
 */
public record ProcedureResult<T>(T value, long revision) {}
