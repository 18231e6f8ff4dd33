package io.revmirror.engine.model;

import io.revmirror.engine.codec.ByteReader;
import io.revmirror.engine.codec.ByteWriter;
import java.util.Arrays;
import java.util.Objects;

/**
 * An index as replicated state.
 *
 * @param id positive and never reused
 * @param backfillCursor during a build or an upgrade, the smallest key that the backfill has not
 *     yet covered
 * @param failure when FAILED, the row and the cause; otherwise empty
 */
public record IndexDefinition(
    int id,
    IndexSpec spec,
    IndexState state,
    byte[] backfillCursor,
    String failure,
    IndexUpgrade upgrade) {
  /** Stored as the failure of a building index whose cursor field also holds {@code upgrade}. */
  private static final String BUILD_MARKER = "format 2";

  /** Marks an expiring index in the instant mask, above the bit of any field. */
  private static final int EXPIRING_FLAG = 1 << Limits.MAX_INDEX_FIELDS;

  public static IndexDefinition ofBuilding(int id, IndexSpec spec, byte[] backfillCursor) {
    return new IndexDefinition(
        id, spec, IndexState.BUILDING, backfillCursor, "", IndexUpgrade.NONE);
  }

  public static IndexDefinition ofReady(int id, IndexSpec spec) {
    return new IndexDefinition(id, spec, IndexState.READY, new byte[0], "", IndexUpgrade.NONE);
  }

  public static IndexDefinition ofFailed(int id, IndexSpec spec, String failure) {
    return new IndexDefinition(
        id, spec, IndexState.FAILED, new byte[0], failure, IndexUpgrade.PENDING);
  }

  public static IndexDefinition readFrom(ByteReader reader) {
    int id = reader.readVarInt();
    IndexSpec spec = IndexSpec.readFrom(reader);
    IndexState state = reader.readEnum(IndexState.values());
    byte[] cursorField = reader.readBytes();
    String failure = reader.readString();
    if (state == IndexState.FAILED) {
      return ofFailed(id, readInstantMask(new ByteReader(cursorField), spec), failure);
    }
    boolean hasUpgrade =
        state == IndexState.BUILDING ? failure.equals(BUILD_MARKER) : cursorField.length > 0;
    if (!hasUpgrade) {
      return new IndexDefinition(id, spec, state, cursorField, failure, IndexUpgrade.PENDING);
    }
    ByteReader progress = new ByteReader(cursorField);
    IndexUpgrade upgrade = IndexUpgrade.readFrom(progress, spec);
    byte[] cursor = progress.readBytes();
    return new IndexDefinition(id, readInstantMask(progress, spec), state, cursor, "", upgrade);
  }

  private static IndexSpec readInstantMask(ByteReader reader, IndexSpec spec) {
    if (!reader.hasRemaining()) {
      return spec;
    }
    int mask = reader.readVarInt();
    IndexSpec typed = spec.withFieldTypes(mask, FieldType.INSTANT);
    return mask == (EXPIRING_FLAG | 1) && spec.fields().size() == 1 ? typed.asExpiring() : typed;
  }

  /**
   * Nests {@code upgrade} in the cursor field, which a 0.2.0 mirror stores without reading it. That
   * mirror sees instant fields as strings, so their mask is nested there too.
   */
  public void writeTo(ByteWriter writer) {
    int instantMask = spec.computeInstantMask() | (spec.expiring() ? EXPIRING_FLAG : 0);
    spec.withFieldTypes(instantMask, FieldType.STRING).writeTo(writer.writeVarInt(id));
    writer.writeEnum(state);
    byte[] maskBytes =
        instantMask == 0 ? new byte[0] : new ByteWriter().writeVarInt(instantMask).toByteArray();
    if (upgrade.phase() == IndexUpgrade.Phase.PENDING) {
      writer.writeBytes(state == IndexState.FAILED ? maskBytes : backfillCursor);
      writer.writeString(failure);
    } else {
      ByteWriter progress = upgrade.writeTo(new ByteWriter(), spec).writeBytes(backfillCursor);
      writer.writeBytes(progress.writeRaw(maskBytes).toByteArray());
      writer.writeString(isReady() ? "" : BUILD_MARKER);
    }
  }

  /** Returns an equal definition that shares no array with this one. */
  public IndexDefinition createCopy() {
    ByteWriter writer = new ByteWriter();
    writeTo(writer);
    return readFrom(new ByteReader(writer.toByteArray()));
  }

  public IndexDefinition withProgress(byte[] newCursor, IndexUpgrade newUpgrade) {
    return new IndexDefinition(id, spec, state, newCursor, failure, newUpgrade);
  }

  public IndexDefinition withUpgrade(IndexUpgrade newUpgrade) {
    return withProgress(backfillCursor, newUpgrade);
  }

  /** Returns whether the index holds the members of the row at {@code key}, under its prefix. */
  public boolean hasIndexed(byte[] key) {
    return isReady() || (state == IndexState.BUILDING && isBelowCursor(key));
  }

  /**
   * Returns whether {@link IndexUpgrade#omitsEmptyJoins} still applies to the row at {@code key}.
   */
  public boolean omitsEmptyJoin(byte[] key) {
    return upgrade.omitsEmptyJoins()
        && !(isReady() && upgrade.phase() == IndexUpgrade.Phase.COMPLETE && isBelowCursor(key));
  }

  public boolean isBelowCursor(byte[] key) {
    return Keys.ORDER.compare(key, backfillCursor) < 0;
  }

  public boolean isReady() {
    return state == IndexState.READY;
  }

  /** Returns the state for queries and guards: BUILDING until an upgrade has indexed every row. */
  public IndexState getQueryState() {
    return isReady() && upgrade.mayOmitRows() ? IndexState.BUILDING : state;
  }

  /** Returns why queries and guards fail, unless {@link #getQueryState} is READY. */
  public String describeUnavailability() {
    return switch (state) {
      case BUILDING -> "index " + spec.name() + " is still being built";
      case READY ->
          "index %s omits rows until its repair ends; `revmirror status` names any row to correct"
              .formatted(spec.name());
      case FAILED -> "the build of index " + spec.name() + " failed: " + failure;
    };
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof IndexDefinition definition
        && id == definition.id
        && spec.equals(definition.spec)
        && state == definition.state
        && Arrays.equals(backfillCursor, definition.backfillCursor)
        && failure.equals(definition.failure)
        && upgrade.equals(definition.upgrade);
  }

  @Override
  public int hashCode() {
    return Objects.hash(id, spec);
  }
}
