package io.revmirror.server.validation;

import io.revmirror.engine.model.StoredRow;
import org.jspecify.annotations.Nullable;

/** A put or delete of one key. */
interface KeyedWrite {
  byte[] key();

  /** Returns the new row, or null for a delete. */
  @Nullable StoredRow row();
}
