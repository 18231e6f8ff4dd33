package io.revmirror.cli.transfer;

import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** The formats of import and export files. */
enum FileFormat {
  JSONL,
  CSV;

  /** The file name that stands for standard input or output. */
  static final Path STANDARD_STREAM = Path.of("-");

  /** Returns {@code selectedFormat}, or else the format that the name of {@code file} implies. */
  static FileFormat selectFormat(@Nullable FileFormat selectedFormat, Path file) {
    if (selectedFormat != null) {
      return selectedFormat;
    }
    return file.toString().matches("(?i).*\\.[ct]sv") ? CSV : JSONL;
  }

  /** Returns the delimiter of a CSV export. {@code selectedFormat} overrides the file's name. */
  static char selectDelimiter(@Nullable FileFormat selectedFormat, Path file) {
    return selectedFormat == null && file.toString().matches("(?i).*\\.tsv") ? '\t' : ',';
  }
}
