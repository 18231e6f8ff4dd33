package io.revmirror.engine.model;

import io.revmirror.engine.codec.ByteReader;
import io.revmirror.engine.codec.ByteWriter;
import java.util.Arrays;
import java.util.Objects;

/**
 * An index as replicated state.
 *
 * @param id positive and never reused
 * @param backfillCursor while BUILDING, the smallest key that the backfill has not yet covered
 * @param failure when FAILED, the row and the cause; otherwise empty
 */
public record IndexDefinition(
    int id, IndexSpec spec, IndexState state, byte[] backfillCursor, String failure) {

  public static IndexDefinition ofBuilding(int id, IndexSpec spec, byte[] backfillCursor) {
    return new IndexDefinition(id, spec, IndexState.BUILDING, backfillCursor, "");
  }

  public static IndexDefinition ofReady(int id, IndexSpec spec) {
    return new IndexDefinition(id, spec, IndexState.READY, new byte[0], "");
  }

  public static IndexDefinition ofFailed(int id, IndexSpec spec, String failure) {
    return new IndexDefinition(id, spec, IndexState.FAILED, new byte[0], failure);
  }

  public static IndexDefinition readFrom(ByteReader reader) {
    return new IndexDefinition(
        reader.readVarInt(),
        IndexSpec.readFrom(reader),
        reader.readEnum(IndexState.values()),
        reader.readBytes(),
        reader.readString());
  }

  public void writeTo(ByteWriter writer) {
    spec.writeTo(writer.writeVarInt(id));
    writer.writeEnum(state).writeBytes(backfillCursor).writeString(failure);
  }

  public boolean isReady() {
    return state == IndexState.READY;
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof IndexDefinition definition
        && id == definition.id
        && spec.equals(definition.spec)
        && state == definition.state
        && Arrays.equals(backfillCursor, definition.backfillCursor)
        && failure.equals(definition.failure);
  }

  @Override
  public int hashCode() {
    return Objects.hash(id, spec);
  }
}
