package io.revmirror.client;

import java.util.List;
import java.util.Optional;

/**
 * One page of the keys that match a query.
 *
 * @param keys the keys without the prefix of the table, in the order of the query
 * @param nextCursor present if the limit was reached; the page after it may be empty
 */
public record KeyPage(List<String> keys, Optional<Cursor> nextCursor) {}
