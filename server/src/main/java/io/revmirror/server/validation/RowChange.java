package io.revmirror.server.validation;

import io.revmirror.engine.model.StoredRow;
import org.jspecify.annotations.Nullable;

/**
 * The net effect of one commit on one key.
 *
 * @param row the new row, or null for a delete
 */
public record RowChange(byte[] key, @Nullable StoredRow row) {}
