package io.revmirror.server.validation;

/** What an operation would do to the pending state, before quotas, locks and admission. */
public sealed interface ValidationResult {
  ValidationResult ANSWERED = new Answered();

  /** The operation is valid, and {@code changes} are its effect at the next revision. */
  record Valid(ChangeSet changes) implements ValidationResult {}

  /** A guard, a limit or an index forbids the operation, or its procedure has thrown. */
  record Invalid(RuntimeException cause) implements ValidationResult {}

  /** The operation has arranged its own reply, as for a duplicate request or a conflict. */
  record Answered() implements ValidationResult {}
}
