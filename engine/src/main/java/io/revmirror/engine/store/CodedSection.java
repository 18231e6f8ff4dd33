package io.revmirror.engine.store;

import io.revmirror.engine.codec.ByteReader;
import io.revmirror.engine.codec.ByteWriter;
import io.revmirror.engine.codec.MalformedDataException;
import io.revmirror.engine.codec.Sha256;
import io.revmirror.engine.compress.StoredTables;
import io.revmirror.engine.model.Limits;
import java.util.Arrays;
import java.util.Map;
import java.util.TreeMap;

/**
 * What a coded snapshot holds besides its manifest and chunks. Its writer has computed the digests
 * from the decoded rows, so that a load need not decode them.
 *
 * <pre>
 * section = body:bytes sha256:32 bytes
 * body    = tables list&lt;space:varint digest:i64&gt;
 * </pre>
 *
 * @param digestsBySpace the share of the rows, and of each tree of an index, in the digest
 */
public record CodedSection(StoredTables tables, Map<Integer, Long> digestsBySpace) {
  private static final int MAX_SPACE_COUNT = 1 + 2 * Limits.MAX_INDEX_COUNT;
  private static final int SHA256_BYTES = 32;

  /** Verifies the hash before it reads a table. */
  public static CodedSection readFrom(ByteReader reader) {
    byte[] body = reader.readBytes();
    if (!Arrays.equals(reader.readRaw(SHA256_BYTES), Sha256.computeHash(body))) {
      throw new MalformedDataException("the symbol tables do not match their hash");
    }
    ByteReader input = new ByteReader(body);
    StoredTables tables = StoredTables.readFrom(input);
    Map<Integer, Long> digestsBySpace = new TreeMap<>();
    input
        .readList(MAX_SPACE_COUNT, entry -> Map.entry(entry.readVarInt(), entry.readLong()))
        .forEach(entry -> digestsBySpace.put(entry.getKey(), entry.getValue()));
    input.requireEnd();
    return new CodedSection(tables, digestsBySpace);
  }

  public void writeTo(ByteWriter writer) {
    ByteWriter output = new ByteWriter();
    tables.writeTo(output);
    output.writeList(
        digestsBySpace.entrySet(),
        (entry, target) -> target.writeVarInt(entry.getKey()).writeLong(entry.getValue()));
    byte[] body = output.toByteArray();
    writer.writeBytes(body).writeRaw(Sha256.computeHash(body));
  }

  long getDigest(int space) {
    return digestsBySpace.getOrDefault(space, 0L);
  }
}
