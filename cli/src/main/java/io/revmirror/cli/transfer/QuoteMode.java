package io.revmirror.cli.transfer;

/** What a double quote means in a CSV file. */
enum QuoteMode {
  /** It encloses a cell. A row in which it may be ordinary text is refused. */
  CHECKED,
  /** It encloses a cell. */
  ENCLOSING,
  /** It is ordinary text. */
  LITERAL
}
