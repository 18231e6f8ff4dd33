package io.revmirror.engine.store;

import io.revmirror.engine.model.PrefixCatalog;
import io.revmirror.engine.model.Scope;

/**
 * The writer's side of {@link KeyspaceDigests}. It starts with the keyspaces of the loaded catalog,
 * and discards them at the first batch unless it has been enabled.
 */
final class KeyspaceTracker {
  private enum State {
    INITIAL,
    ENABLED,
    DISABLED
  }

  private State state = State.INITIAL;
  private KeyspaceDigests captured = KeyspaceDigests.NONE;
  private long[] deltas = new long[0];
  private boolean hasChanged;

  KeyspaceTracker(PrefixCatalog catalog) {
    updateKeyspaces(catalog);
  }

  void enableTracking() {
    if (state == State.DISABLED) {
      throw new IllegalStateException("keyspaces must be tracked from the first batch on");
    }
    state = State.ENABLED;
  }

  void beginBatches() {
    if (state == State.INITIAL) {
      updateKeyspaces(PrefixCatalog.EMPTY);
      state = State.DISABLED;
    }
  }

  /** Starts tracking the new keyspaces of {@code catalog}, and stops for those that it lacks. */
  void updateKeyspaces(PrefixCatalog catalog) {
    if (state == State.DISABLED) {
      return;
    }
    Scope keyspaces = catalog.getKeyspaces();
    KeyspaceDigests.Base[] bases = new KeyspaceDigests.Base[keyspaces.getPrefixCount()];
    long[] newDeltas = new long[bases.length];
    for (int index = 0; index < bases.length; index++) {
      int oldIndex = captured.keyspaces().indexOf(keyspaces.getPrefix(index));
      boolean isNew = oldIndex == Scope.NOT_FOUND;
      bases[index] = isNew ? new KeyspaceDigests.Base() : captured.bases()[oldIndex];
      newDeltas[index] = isNew ? 0 : deltas[oldIndex];
    }
    deltas = newDeltas;
    captured = new KeyspaceDigests(keyspaces, bases, deltas.clone());
  }

  void addRowChange(byte[] buffer, int keyOffset, int keyLength, long digestDelta) {
    int index = captured.keyspaces().findPrefixOf(buffer, keyOffset, keyLength);
    if (index != Scope.NOT_FOUND) {
      deltas[index] += digestDelta;
      hasChanged = true;
    }
  }

  KeyspaceDigests captureDigests() {
    if (hasChanged) {
      hasChanged = false;
      captured = new KeyspaceDigests(captured.keyspaces(), captured.bases(), deltas.clone());
    }
    return captured;
  }
}
