package io.revmirror.engine.batch;

import io.revmirror.engine.codec.ByteReader;
import io.revmirror.engine.codec.ByteWriter;
import io.revmirror.engine.model.KeyRange;

/**
 * A delete through the etcd API that covered keys without a row. If it changed nothing it has no
 * revision, so the next commit records it, whoever makes that commit.
 */
public record EtcdDeletion(KeyRange range, CommitAuthor author) {
  public static EtcdDeletion readFrom(ByteReader reader) {
    return new EtcdDeletion(KeyRange.readFrom(reader), new CommitAuthor(reader.readBytes()));
  }

  public void writeTo(ByteWriter writer) {
    range.writeTo(writer);
    writer.writeBytes(author.getBytes());
  }

  /** Returns an upper bound of the encoded length. */
  public int estimateBytes() {
    byte[] end = range.toExclusive();
    return 16 + range.from().length + (end == null ? 0 : end.length) + author.getBytes().length;
  }
}
