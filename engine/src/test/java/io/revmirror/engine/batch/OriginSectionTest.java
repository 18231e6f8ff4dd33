package io.revmirror.engine.batch;

import static org.assertj.core.api.Assertions.assertThat;

import io.revmirror.engine.codec.ByteWriter;
import io.revmirror.engine.model.CommitOrigin;
import io.revmirror.engine.model.Keys;
import io.revmirror.engine.model.TransactionId;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class OriginSectionTest {
  private static final Instant TIME = Instant.ofEpochMilli(1_800_000_000_000L);
  private static final CommitAuthor API = CommitAuthor.ofIdentity("api-17");

  @Test
  void eachCommitHasItsOwnOriginAndRepeatsTakeOneByte() {
    OriginSection section = new OriginSection();
    section.addCommit(API);
    assertThat(section.finishSection(0)).hasSize(10 + 8);
    assertThat(section.finishSection(0)).isEmpty();
    List.of(API, API, API.withReason("é"), CommitAuthor.STORE).forEach(section::addCommit);
    byte[] bytes = section.finishSection(TIME.toEpochMilli());
    ChangeBatch batch = createBatch(4, Keys.concat(bytes, new byte[] {7}));

    assertThat(bytes).hasSize(10 + 8 + 1 + 10 + 2);
    assertThat(OriginSection.readOrigins(batch))
        .map(Optional::orElseThrow)
        .containsExactly(
            new CommitOrigin(TIME, "api-17", ""),
            new CommitOrigin(TIME, "api-17", ""),
            new CommitOrigin(TIME, "api-17", "é"),
            new CommitOrigin(TIME, "", ""));
    assertThat(OriginSection.skipSection(batch).readByte()).isEqualTo(7);
  }

  @Test
  void noClockOfThePreviousVersionLooksLikeASection() {
    for (long clockMillis : new long[] {0, 127, 128, 1 << 14, 1L << 42}) {
      ChangeBatch batch =
          createBatch(1, new ByteWriter().writeVarLong(clockMillis).writeByte(0).toByteArray());
      assertThat(OriginSection.readOrigins(batch)).containsExactly(Optional.empty());
      assertThat(OriginSection.skipSection(batch).readVarLong()).isEqualTo(clockMillis);
    }
  }

  private static ChangeBatch createBatch(int commitCount, byte[] metadata) {
    ChangeBatchBuilder builder = new ChangeBatchBuilder(1, 0);
    for (int index = 0; index < commitCount; index++) {
      builder.beginCommit(TransactionId.NONE).endCommit();
    }
    return builder.build(metadata);
  }
}
