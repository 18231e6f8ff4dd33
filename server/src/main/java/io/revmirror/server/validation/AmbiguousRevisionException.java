package io.revmirror.server.validation;

import io.revmirror.engine.model.StoredRow;
import java.util.List;

/**
 * Ends the evaluation of a condition on revisions that both these rows and a lost commit may have
 * had. The leader renumbers the rows, and evaluates the condition again.
 */
public final class AmbiguousRevisionException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  /**
   * An existing row.
   *
   * @param isCreateRevision whether the condition is on its create revision, not its mod revision
   */
  public record AmbiguousRow(StoredRow stored, boolean isCreateRevision) {}

  private final transient List<AmbiguousRow> rows;

  public AmbiguousRevisionException(List<AmbiguousRow> rows) {
    super(rows.size() + " rows have an ambiguous revision", null, false, false);
    this.rows = rows;
  }

  public List<AmbiguousRow> getRows() {
    return rows;
  }
}
