package io.revmirror.cli.history;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.revmirror.client.TransactionOptions;
import java.io.IOException;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A job's rows are in the tail of a recovered log, so the store renumbers them. */
class RenumberedRowsTest extends BackupFixture {
  @BeforeEach
  void recoverWithJob() throws IOException {
    commitWrites("", "a=old", "b=old");
    assertThat(commitWrites("job", "a=job", "b=job", "c=job")).isEqualTo(3);
    waitUntilSaved();
    recoverAndCommit(copyDisk(cluster.getDataDirectory(1)));
  }

  @Test
  void revertSkipsOnlyTheRowOfAnotherWriter() {
    commitWrites("renumber rows after a recovery", "b=job");

    JsonNode result =
        applyWholePlan("revert --with-reason=job --from-revision=3 --to-revision=3").waitForJson(0);

    assertThat(result.get("skipped_causes")).map(JsonNode::asText).containsExactly("CHANGED");
    assertThat(readRows()).isEqualTo(Map.of("a", "old", "b", "job", "key", "new"));
    waitUntilSaved();
    assertThat(runOnBackup("history a").waitForJson(0).get("changes"))
        .filteredOn(
            change -> change.get("reason").asText().equals("renumber rows after a recovery"))
        .map(change -> change.get("value").asText())
        .containsExactly("job");
  }

  @Test
  void bodyThatGuardsTheRevisionOfItsOwnReadRunsOnce() {
    var result =
        client.write(
            TransactionOptions.DEFAULT,
            transaction -> {
              long modRevision = transaction.find(ROWS.selectAll()).getFirst().modRevision();
              transaction.requireModRevision(ROWS, "a", modRevision);
              transaction.put(ROWS, "a", "edited");
            });

    assertThat(result.attemptCount()).isEqualTo(1);
    assertThat(readRows()).containsEntry("a", "edited");
  }
}
