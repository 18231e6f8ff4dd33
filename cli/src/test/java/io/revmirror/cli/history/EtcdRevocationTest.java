package io.revmirror.cli.history;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.protobuf.ByteString;
import io.grpc.Metadata;
import io.grpc.stub.MetadataUtils;
import io.revmirror.cli.EtcdCalls;
import io.revmirror.engine.ExpectedFailure;
import io.revmirror.etcd.api.DeleteRangeRequest;
import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An etcd delete covers a row that a job has already deleted, and the job is then reverted. */
class EtcdRevocationTest extends BackupFixture {
  @ParameterizedTest
  @CsvSource({"g/ann/1, '', false", "g/ann/, g/ann0, false", "g/ann/1, '', true"})
  void deleteThatFindsNoRowTakesNoRevisionAndIsKept(
      String key, String rangeEnd, boolean isStoreIdle) throws IOException {
    commitWrites("", "g/ann/1=x", "g/bob/1=x");
    long revision = commitWrites("job", "g/ann/1", "g/bob/1");
    assertThat(deleteRange("", key, rangeEnd)).isEqualTo(revision);
    if (!isStoreIdle) {
      assertThat(commitWrites("", "absent")).isEqualTo(revision + 1);
    }

    JsonNode result = revertJob(revision, revision, "");
    assertThat(readRows()).containsOnlyKeys("g/bob/1");
    assertThat(result.get("skipped_causes"))
        .map(JsonNode::asText)
        .containsExactly("POSSIBLY_REVOKED");

    revertJob(revision, revision, " --include-possibly-revoked");
    assertThat(readRows()).containsOnlyKeys("g/ann/1", "g/bob/1");
  }

  @Test
  void deleteThatFindsRowsOnlyInAnotherTableIsKept() throws IOException {
    commitWrites("", "a/1=x", "g/ann=x", "g/bob=x", "z/1=x");
    long revision = commitWrites("job", "g/ann", "g/bob");
    deleteRange("", "a/", "g/b");

    revertJob(revision, revision, "");
    assertThat(readRows()).containsOnlyKeys("g/bob", "z/1");
  }

  @Test
  void selectionUsesTheAuthorOfTheDeleteInsteadOfTheNextCommit() throws IOException {
    commitWrites("", "g/ann=x", "g/bob=x", "g/eve=x");
    long firstRevision = commitWrites("job", "g/ann", "g/bob");
    deleteRange("job", "g/bob", "");
    commitWrites("", "other=x");
    deleteRange("revocation", "g/ann", "");
    long lastRevision = commitWrites("job", "g/eve");

    revertJob(firstRevision, lastRevision, " --with-reason=job");
    assertThat(readRows()).containsOnlyKeys("g/bob", "g/eve", "other");
  }

  @Test
  void rangeOfRevisionsSelectsNoDeleteOfAnotherAuthor() throws IOException {
    commitWrites("", "g/ann=x", "g/bob=x");
    long firstRevision = commitWrites("job", "g/ann");
    deleteRange("revocation", "g/ann", "");
    long lastRevision = commitWrites("job", "g/bob");

    revertJob(firstRevision, lastRevision, "");
    assertThat(readRows()).containsOnlyKeys("g/bob");
  }

  @Test
  void jobThatRepeatsItsLastDeleteIsReverted() throws IOException {
    commitWrites("", "g/ann=x");
    long revision = deleteRange("job", "g/", "g0");
    deleteRange("job", "g/", "g0");

    JsonNode result = revertJob(revision, revision, " --with-reason=job");
    ExpectedFailure.assertFails(
        "POSSIBLY_REVOKED", () -> assertThat(result.get("skipped_causes")).isEmpty());
  }

  /** Returns the revision of the response. */
  private long deleteRange(String reason, String key, String rangeEnd) throws IOException {
    Metadata headers = new Metadata();
    headers.put(Metadata.Key.of("revmirror-reason", Metadata.ASCII_STRING_MARSHALLER), reason);
    DeleteRangeRequest request =
        DeleteRangeRequest.newBuilder()
            .setKey(ByteString.copyFromUtf8(key))
            .setRangeEnd(ByteString.copyFromUtf8(rangeEnd))
            .build();
    return EtcdCalls.callNode(
            cluster.getNode(1),
            stub ->
                stub.withInterceptors(MetadataUtils.newAttachHeadersInterceptor(headers))
                    .deleteRange(request))
        .getHeader()
        .getRevision();
  }

  private JsonNode revertJob(long firstRevision, long lastRevision, String options) {
    waitUntilSaved();
    return applyWholePlan(
            "revert --from-revision=%d --to-revision=%d%s"
                .formatted(firstRevision, lastRevision, options))
        .waitForJson(0);
  }
}
