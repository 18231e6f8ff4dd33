package io.revmirror.server.decision;

import io.revmirror.server.validation.ChangeSet;
import io.revmirror.server.validation.Evaluation;
import io.revmirror.server.validation.ValidationResult;

/** What a {@link Committer} has decided on a {@link WriteOperation}. */
public sealed interface Decision {
  Decision ANSWERED = new Answered();

  /** The open batch holds {@code changes}. They have taken a revision unless they are empty. */
  record Accepted(ChangeSet changes) implements Decision {}

  /** The pending state forbids the changes. That is true only once the open batch has committed. */
  record Rejected(RuntimeException cause) implements Decision {}

  /** The caller may no longer write, whatever the pending state holds. */
  record Refused(RuntimeException cause) implements Decision {}

  /** See {@link ValidationResult.Answered}. */
  record Answered() implements Decision {}

  /** The operation has had no effect yet, and must run again. */
  enum Postponed implements Decision {
    /** It has exceeded the cost limit of the core loop, and needs a worker. */
    TOO_EXPENSIVE,
    /** It would invalidate the reads of a retry. The retry lock's queue holds it. */
    RETRY_LOCK,
    /** It would outdate a repeated {@link Evaluation}, and must wait until that ends. */
    EVALUATION_LOCK
  }
}
