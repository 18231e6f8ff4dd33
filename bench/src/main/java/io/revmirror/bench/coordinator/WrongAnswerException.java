package io.revmirror.bench.coordinator;

import io.revmirror.bench.check.Violations;

/** Ends a run after a phase with at least one wrong answer. */
final class WrongAnswerException extends Exception {
  private static final long serialVersionUID = 1;

  private final transient Violations.Summary summary;

  WrongAnswerException(Violations.Summary summary) {
    super(summary.count() + " wrong answers");
    this.summary = summary;
  }

  Violations.Summary getSummary() {
    return summary;
  }
}
