package io.revmirror.engine.batch;

import io.revmirror.engine.codec.ByteReader;
import io.revmirror.engine.codec.ByteWriter;
import io.revmirror.engine.model.CommitOrigin;
import io.revmirror.engine.model.Keys;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The optional start of a batch's metadata, which holds the {@link CommitOrigin} of each commit. An
 * instance encodes the sections of consecutive batches.
 *
 * <pre>
 * section = 0x80 0x00 timeMillis:i64 author:bytes*     an empty author repeats the previous one
 * </pre>
 *
 * <p>Metadata without the section starts with a varint, and no varint is written as these two
 * bytes.
 */
public final class OriginSection {
  private static final byte[] MARKER = {(byte) 0x80, 0};

  private final ByteWriter writer = new ByteWriter();
  private byte @Nullable [] previousAuthor;

  public void addCommit(CommitAuthor author) {
    if (previousAuthor == null) {
      writer.writeRaw(MARKER).writeLong(0);
    }
    if (Arrays.equals(author.getBytes(), previousAuthor)) {
      writer.writeVarInt(0);
    } else {
      writer.writeBytes(author.getBytes());
      previousAuthor = author.getBytes();
    }
  }

  /** Returns the section for the commits added since the last call. It is empty without any. */
  public byte[] finishSection(long timeMillis) {
    if (previousAuthor != null) {
      writer.setLong(MARKER.length, timeMillis);
    }
    byte[] section = writer.toByteArray();
    writer.truncateTo(0);
    previousAuthor = null;
    return section;
  }

  /** Returns one element for each commit of {@code batch}. All are empty if it has no section. */
  public static List<Optional<CommitOrigin>> readOrigins(ChangeBatch batch) {
    OptionalLong timeMillis = readTimeMillis(batch);
    if (timeMillis.isEmpty()) {
      return Collections.nCopies(batch.getCommitCount(), Optional.empty());
    }
    Instant time = Instant.ofEpochMilli(timeMillis.getAsLong());
    return decodeAuthors(batch, author -> Optional.of(CommitAuthor.decodeOrigin(time, author)));
  }

  /** Returns one author for each commit of {@code batch}, or none if it has no section. */
  static List<CommitAuthor> readAuthors(ChangeBatch batch) {
    return decodeAuthors(batch, CommitAuthor::new);
  }

  private static <T> List<T> decodeAuthors(ChangeBatch batch, Function<byte[], T> decoder) {
    byte[] metadata = batch.getMetadata();
    List<T> authors = new ArrayList<>();
    if (Keys.hasPrefix(metadata, MARKER)) {
      ByteReader reader = new ByteReader(metadata);
      reader.skipBytes(MARKER.length + Long.BYTES);
      while (authors.size() < batch.getCommitCount()) {
        byte[] author = reader.readBytes();
        authors.add(
            author.length > 0 || authors.isEmpty() ? decoder.apply(author) : authors.getLast());
      }
    }
    return authors;
  }

  /** Returns the time of the commits of {@code batch}, if it has a section. */
  public static OptionalLong readTimeMillis(ChangeBatch batch) {
    byte[] metadata = batch.getMetadata();
    if (!Keys.hasPrefix(metadata, MARKER)) {
      return OptionalLong.empty();
    }
    ByteReader reader = new ByteReader(metadata);
    reader.skipBytes(MARKER.length);
    return OptionalLong.of(reader.readLong());
  }

  /** Returns a reader of the metadata that follows the section. */
  public static ByteReader skipSection(ChangeBatch batch) {
    byte[] metadata = batch.getMetadata();
    ByteReader reader = new ByteReader(metadata);
    if (Keys.hasPrefix(metadata, MARKER)) {
      reader.skipBytes(MARKER.length + Long.BYTES);
      for (int index = 0; index < batch.getCommitCount(); index++) {
        reader.skipBytes(reader.readVarInt());
      }
    }
    return reader;
  }
}
