package io.revmirror.protocol.snapshot;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.revmirror.engine.codec.ByteReader;
import io.revmirror.engine.codec.ByteWriter;
import io.revmirror.protocol.Endpoint;
import io.revmirror.protocol.Message;
import java.util.List;

/** Names mirrors that have the requested chunk or will have it soon, in the order to try them. */
public record ChunkRedirect(List<Endpoint> peers) implements Message {
  /** How long after requesting a chunk a mirror may be named as a source of it. */
  public static final long PEER_RETENTION_NANOS = SECONDS.toNanos(60);

  private static final int MAX_PEER_COUNT = 8;

  public static ChunkRedirect readFrom(ByteReader reader) {
    return new ChunkRedirect(reader.readList(MAX_PEER_COUNT, Endpoint::readFrom));
  }

  @Override
  public void writeTo(ByteWriter writer) {
    writer.writeList(peers, Endpoint::writeTo);
  }
}
