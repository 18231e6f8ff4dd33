package io.revmirror.engine.extract;

import io.revmirror.engine.model.StoredRow;
import org.jspecify.annotations.Nullable;

/** A row whose value is parsed when an index first reads a JSON field. Not thread-safe. */
public final class ParsedRow {
  private final RowParser parser;
  private final StoredRow row;
  private final boolean isValidJson;
  private final ProductListener listener;
  private @Nullable JsonValue root;

  ParsedRow(RowParser parser, StoredRow row, boolean isValidJson, ProductListener listener) {
    this.parser = parser;
    this.row = row;
    this.isValidJson = isValidJson;
    this.listener = listener;
  }

  ProductListener getListener() {
    return listener;
  }

  StoredRow getRow() {
    return row;
  }

  JsonValue getRoot() {
    if (root == null) {
      root = parser.parseValue(row.value(), isValidJson);
    }
    return root;
  }
}
