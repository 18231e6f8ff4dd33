package io.revmirror.engine.batch;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.revmirror.engine.codec.ByteReader;
import io.revmirror.engine.codec.ByteWriter;
import io.revmirror.engine.model.CommitOrigin;
import io.revmirror.engine.model.Keys;
import java.time.Instant;
import java.util.Arrays;

/** The identity and reason of a commit, encoded once so that a batch only copies them. */
public final class CommitAuthor {
  /** The author of the commits that the store makes by itself, such as index builds. */
  public static final CommitAuthor STORE = ofIdentity("");

  private final byte[] bytes;

  CommitAuthor(byte[] bytes) {
    this.bytes = bytes;
  }

  public static CommitAuthor ofIdentity(String identity) {
    return new CommitAuthor(new ByteWriter().writeString(identity).toByteArray());
  }

  /** Returns this author, which must have no reason yet, with {@code reason}. */
  public CommitAuthor withReason(String reason) {
    return reason.isEmpty() ? this : new CommitAuthor(Keys.concat(bytes, reason.getBytes(UTF_8)));
  }

  public String getIdentity() {
    return new ByteReader(bytes).readString();
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof CommitAuthor author && Arrays.equals(bytes, author.bytes);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(bytes);
  }

  byte[] getBytes() {
    return bytes;
  }

  static CommitOrigin decodeOrigin(Instant time, byte[] bytes) {
    ByteReader reader = new ByteReader(bytes);
    return new CommitOrigin(
        time, reader.readString(), new String(reader.readRaw(reader.getRemaining()), UTF_8));
  }
}
