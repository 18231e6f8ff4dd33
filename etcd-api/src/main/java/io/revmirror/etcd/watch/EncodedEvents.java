package io.revmirror.etcd.watch;

import com.google.protobuf.ByteString;
import java.util.BitSet;
import java.util.List;

/**
 * The events of one response, which all watchers with an equal selection share. They may be only
 * the first revisions of the selection.
 *
 * @param fragments one element, unless the selection allows fragments
 */
record EncodedEvents(Selection selection, List<Fragment> fragments) {
  /**
   * Everything that determines the encoding.
   *
   * @param ordinals the selected changes of the batch; never modified
   */
  record Selection(
      long batchRevision,
      long historyHash,
      BitSet ordinals,
      boolean includesPreviousRows,
      boolean allowsFragments) {}

  /**
   * A {@code WatchResponse} with only events. Protobuf merges it with the fields that precede it.
   */
  record Fragment(ByteString bytes, long lastRevision) {}

  long getLastRevision() {
    return fragments.getLast().lastRevision();
  }

  long getByteCount() {
    return fragments.stream().mapToLong(fragment -> fragment.bytes().size()).sum();
  }
}
