package io.revmirror.protocol.admin;

/**
 * A row or index entry on which transactions have recently conflicted.
 *
 * @param indexName empty for a row
 * @param key the row key or the field values, formatted for display
 */
public record HotEntryStatus(String indexName, String key, long conflictCount) {}
