package io.revmirror.server.service;

import static org.assertj.core.api.Assertions.assertThat;

import io.revmirror.engine.model.IndexKeyBuilder;
import io.revmirror.engine.model.IndexTrees;
import io.revmirror.engine.model.KeyRange;
import io.revmirror.engine.model.Keys;
import io.revmirror.protocol.read.CountRequest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PreviousVersionRequestsTest {
  private static final byte[] OWNER = new IndexKeyBuilder().appendString("acme").build();
  private static final KeyRange ENTRY = KeyRange.ofPrefix(OWNER);

  @Test
  void indexReadsExcludeNulls() {
    int nonNullId = IndexTrees.getNonNullId(1);
    assertThat(PreviousVersionRequests.excludeNulls(new CountRequest(7, 1, ENTRY)))
        .isEqualTo(new CountRequest(7, nonNullId, ENTRY));
    CountRequest rowCount = new CountRequest(7, Keys.ROW_SPACE, ENTRY);
    assertThat(PreviousVersionRequests.excludeNulls(rowCount)).isEqualTo(rowCount);
  }

  @ParameterizedTest
  @ValueSource(longs = {Long.MIN_VALUE, 2020, Long.MAX_VALUE})
  void onlyGuardsOnLeadingFieldsCountNulls(long minYear) {
    byte[] from = Keys.concat(OWNER, new IndexKeyBuilder().appendInteger(minYear).build());
    assertThat(PreviousVersionRequests.selectGuardedId(1, new KeyRange(from, ENTRY.toExclusive())))
        .isEqualTo(IndexTrees.getNonNullId(1));
    assertThat(PreviousVersionRequests.selectGuardedId(1, ENTRY)).isEqualTo(1);
  }
}
