package io.revmirror.cli.transfer;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * How to read a CSV file.
 *
 * @param keyTemplate null for the columns of an export
 * @param headerLine the line on which the header starts, or null to search for it
 */
record CsvOptions(
    @Nullable KeyTemplate keyTemplate,
    Map<String, ColumnType> typesByName,
    QuoteMode quoteMode,
    @Nullable Long headerLine) {

  List<String> listKeyColumns() {
    return keyTemplate == null ? List.of("key") : keyTemplate.fieldNames();
  }
}
