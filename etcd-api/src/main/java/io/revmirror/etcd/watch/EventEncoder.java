package io.revmirror.etcd.watch;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.revmirror.engine.EngineView;
import io.revmirror.engine.batch.ChangeBatch;
import io.revmirror.engine.batch.ChangeCursor;
import io.revmirror.engine.batch.ChangeType;
import io.revmirror.engine.batch.LeaseChange;
import io.revmirror.engine.lease.LeaseTable;
import io.revmirror.engine.model.Lease;
import io.revmirror.engine.model.StoredRow;
import io.revmirror.etcd.api.Event;
import io.revmirror.etcd.api.KeyValue;
import io.revmirror.etcd.api.WatchResponse;
import io.revmirror.etcd.call.EtcdMessages;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Encodes the events of one response. */
final class EventEncoder {
  /** A response ends at the first revision boundary after this size; a fragment ends at once. */
  private static final int RESPONSE_TARGET_BYTES = 1 << 20;

  /** The previous values of a revision have expired. */
  static final class PreviousRowsException extends Exception {
    private static final long serialVersionUID = 1;

    private final long compactRevision;

    PreviousRowsException(long revision, long oldestRevision) {
      super("the previous values of revision " + revision + " have expired");
      compactRevision = oldestRevision + 1;
    }

    /** Returns the lowest revision at which a new watcher can start. */
    long getCompactRevision() {
      return compactRevision;
    }
  }

  private final EncodedEvents.Selection selection;
  private final @Nullable EngineView view;
  private final LeaseTable leases;

  /** The attachments of the current commit, which precede its row changes. */
  private final Map<ByteString, Long> leaseIdsByKey = new HashMap<>();

  private final List<EncodedEvents.Fragment> fragments = new ArrayList<>();
  private final List<Event> events = new ArrayList<>();
  private long responseBytes;
  private long fragmentBytes;

  /** {@code view} supplies the previous values, and is null if the selection has none. */
  EventEncoder(EncodedEvents.Selection selection, @Nullable EngineView view, LeaseTable leases) {
    this.leases = leases;
    this.selection = selection;
    this.view = view;
  }

  /** Call it once. The selection must not be empty. */
  EncodedEvents encodeEvents(ChangeBatch batch) throws PreviousRowsException {
    ChangeCursor cursor = batch.openCursor();
    int ordinal = 0;
    while (responseBytes < RESPONSE_TARGET_BYTES && cursor.nextCommit()) {
      leaseIdsByKey.clear();
      for (; ordinal < selection.ordinals().length() && cursor.nextChange(); ordinal++) {
        if (selection.ordinals().get(ordinal)) {
          addEvent(cursor);
        } else if (cursor.getType() == ChangeType.LEASE_CHANGE
            && cursor.copyLeaseChange() instanceof LeaseChange.Attach(long leaseId, byte[] key)) {
          leaseIdsByKey.put(UnsafeByteOperations.unsafeWrap(key), leaseId);
        }
      }
    }
    finishFragment();
    return new EncodedEvents(selection, fragments);
  }

  private void addEvent(ChangeCursor cursor) throws PreviousRowsException {
    if (selection.allowsFragments() && fragmentBytes >= RESPONSE_TARGET_BYTES) {
      finishFragment();
    }
    Event event = createEvent(cursor, findPreviousRow(cursor));
    events.add(event);
    fragmentBytes += event.getSerializedSize();
    responseBytes += event.getSerializedSize();
  }

  private @Nullable KeyValue findPreviousRow(ChangeCursor cursor) throws PreviousRowsException {
    if (view == null) {
      return null;
    }
    if (cursor.getRevision() <= view.getOldestRowRevision()) {
      throw new PreviousRowsException(cursor.getRevision(), view.getOldestRowRevision());
    }
    StoredRow row = view.getRowsAt(cursor.getRevision() - 1).getRow(cursor.copyKey());
    if (row == null) {
      return null;
    }
    return EtcdMessages.toKeyValue(
        row,
        leases
            .findLeaseIdAt(row, cursor.getRevision() - 1)
            .orElseThrow(
                () -> new PreviousRowsException(cursor.getRevision(), leases.getOldestRevision())));
  }

  private void finishFragment() {
    fragments.add(
        new EncodedEvents.Fragment(
            WatchResponse.newBuilder().addAllEvents(events).build().toByteString(),
            events.getLast().getKv().getModRevision()));
    events.clear();
    fragmentBytes = 0;
  }

  private Event createEvent(ChangeCursor cursor, @Nullable KeyValue previousRow) {
    Event.Builder event = Event.newBuilder();
    if (cursor.getType() == ChangeType.PUT_ROW) {
      StoredRow row = cursor.copyRow();
      event.setKv(
          EtcdMessages.toKeyValue(
              row,
              leaseIdsByKey.getOrDefault(UnsafeByteOperations.unsafeWrap(row.key()), Lease.NO_ID)));
    } else {
      event
          .setType(Event.EventType.DELETE)
          .setKv(
              KeyValue.newBuilder()
                  .setKey(ByteString.copyFrom(cursor.copyKey()))
                  .setModRevision(cursor.getRevision()));
    }
    return (previousRow == null ? event : event.setPrevKv(previousRow)).build();
  }
}
