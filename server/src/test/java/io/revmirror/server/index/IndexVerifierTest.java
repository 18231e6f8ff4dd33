package io.revmirror.server.index;

import static org.assertj.core.api.Assertions.assertThat;

import io.revmirror.engine.Engine;
import io.revmirror.engine.batch.ChangeBatchBuilder;
import io.revmirror.engine.model.IndexDefinition;
import io.revmirror.engine.model.IndexField;
import io.revmirror.engine.model.IndexKeyBuilder;
import io.revmirror.engine.model.IndexSpec;
import io.revmirror.engine.model.Keys;
import io.revmirror.engine.model.TransactionId;
import io.revmirror.engine.store.OffHeapEngine;
import java.util.List;
import org.junit.jupiter.api.Test;

class IndexVerifierTest {
  private static final IndexSpec BY_OWNER =
      IndexSpec.of("by_owner", "d/", IndexField.ofJson("/owner"));

  @Test
  void reportsMissingAndExtraMembers() {
    assertThat(verifyWithMembers("acme")).isEmpty();
    assertThat(verifyWithMembers("globex"))
        .containsExactly("index by_owner lacks key d/1 in entry [acme]");
    assertThat(verifyWithMembers("acme", "globex"))
        .containsExactly("index by_owner has 2 members, expected 1");
  }

  private static List<String> verifyWithMembers(String... owners) {
    byte[] key = Keys.fromString("d/1");
    ChangeBatchBuilder builder = new ChangeBatchBuilder(1, 0).beginCommit(TransactionId.NONE);
    builder.putIndex(IndexDefinition.ofReady(1, BY_OWNER));
    builder.putRow(key, Keys.fromString("{\"owner\":\"acme\"}"), 2, 1);
    for (String owner : owners) {
      builder.addIndexEntry(1, new IndexKeyBuilder().appendString(owner).build(), key);
    }
    try (Engine engine = OffHeapEngine.createEmpty(1, 0)) {
      engine.apply(builder.endCommit().build());
      return IndexVerifier.findMismatches(engine.getWriterView());
    }
  }
}
