package io.revmirror.client;

import java.util.List;
import java.util.Optional;

/**
 * One page of a query's result.
 *
 * @param rows the rows, in the order of the query
 * @param nextCursor present if the limit was reached; the page after it may be empty
 */
public record Page<T>(List<Row<T>> rows, Optional<Cursor> nextCursor) {}
