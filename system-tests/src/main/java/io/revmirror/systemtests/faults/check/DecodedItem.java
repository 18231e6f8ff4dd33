package io.revmirror.systemtests.faults.check;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.ObjectReader;
import io.revmirror.systemtests.faults.history.Items;
import io.revmirror.systemtests.faults.history.RowState;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A value as an application decodes it. The expected index entries follow from these Java fields,
 * so the checker shares neither code nor path rules with the store.
 */
@JsonIgnoreProperties(ignoreUnknown = true)
record DecodedItem(@Nullable String owner, @Nullable Integer year, @Nullable List<Part> parts) {
  private static final ObjectReader READER = new ObjectMapper().readerFor(DecodedItem.class);

  record Part(@Nullable String color, @Nullable Integer size, @Nullable String serial) {}

  /** The value that queries select, and the second field, which orders their rows. */
  record IndexEntry(String value, @Nullable Integer rank) {}

  static List<IndexEntry> listEntries(RowState row, String field) {
    if (!row.key().startsWith(Items.KEY_PREFIX)) {
      return List.of();
    }
    try {
      return READER.<DecodedItem>readValue(row.value()).selectEntries(field);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private List<IndexEntry> selectEntries(String field) {
    if (field.equals(Items.OWNER)) {
      return owner == null ? List.of() : List.of(new IndexEntry(owner, year));
    }
    List<IndexEntry> entries = new ArrayList<>();
    for (Part part : parts == null ? List.<Part>of() : parts) {
      if (field.equals(Items.COLOR) && part.color != null) {
        entries.add(new IndexEntry(part.color, part.size));
      } else if (field.equals(Items.SERIAL) && part.serial != null) {
        entries.add(new IndexEntry(part.serial, null));
      }
    }
    return entries;
  }
}
