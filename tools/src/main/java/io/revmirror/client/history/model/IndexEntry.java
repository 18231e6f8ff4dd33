package io.revmirror.client.history.model;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One entry of an index.
 *
 * @param values the String, Long, Boolean or null of each field. An instant is a String.
 */
public record IndexEntry(String indexName, List<@Nullable Object> values) {}
