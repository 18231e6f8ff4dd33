package io.revmirror.protocol.cluster;

import io.revmirror.engine.codec.ByteReader;
import io.revmirror.engine.codec.ByteWriter;
import io.revmirror.protocol.VersionedMessage;
import io.revmirror.protocol.WireVersion;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The members and the leader as one node knows them. Pushed to clients on every change.
 *
 * @param leaderId 0 if no leader is known
 */
public record Topology(long term, int leaderId, List<Member> members) implements VersionedMessage {
  /** Each election after a {@code vouch} advances the term past a multiple of this. */
  public static final long TERMS_PER_VOUCH = 10_000_000;

  /** The UUID version of the id of a restored cluster. */
  public static final int RESTORED_ID_VERSION = 7;

  public static Topology readFrom(ByteReader reader) {
    return new Topology(
        reader.readVarLong(), reader.readVarInt(), reader.readList(Member::readFrom));
  }

  @Override
  public void writeTo(ByteWriter writer, WireVersion version) {
    writer
        .writeVarLong(term)
        .writeVarInt(leaderId)
        .writeList(members, (member, output) -> member.writeTo(output, version));
  }

  /** Returns whether a vouch may have occurred in the cluster, or in the source of its restore. */
  public boolean mayHaveSkippedRanges(UUID clusterId) {
    return term >= TERMS_PER_VOUCH || clusterId.version() == RESTORED_ID_VERSION;
  }

  public boolean isReplica(int nodeId) {
    Member member = findMember(nodeId);
    return member != null && member.isReplica();
  }

  public @Nullable Member findMember(int nodeId) {
    return members.stream().filter(member -> member.id() == nodeId).findFirst().orElse(null);
  }
}
