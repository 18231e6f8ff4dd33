package io.revmirror.client.internal.transaction;

import io.revmirror.client.View;

/** A transaction that tells the revision of its view to code that bases no result on it. */
public interface ReadRevisionSource {
  /** Like {@link View#getRevision}, but a transaction need not confirm the revision (P11). */
  static long getReadRevision(View view) {
    return view instanceof ReadRevisionSource source
        ? source.getReadRevision()
        : view.getRevision();
  }

  long getReadRevision();
}
