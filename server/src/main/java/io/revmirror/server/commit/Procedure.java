package io.revmirror.server.commit;

import io.revmirror.server.validation.CommitDraft;

/**
 * Server-side code that reads and writes atomically at the head of the log. It runs on the core
 * loop, and must not block. It runs again if its view of the engine expires. If it throws, nothing
 * is written.
 */
@FunctionalInterface
public interface Procedure<T> {
  T execute(CommitDraft draft);
}
