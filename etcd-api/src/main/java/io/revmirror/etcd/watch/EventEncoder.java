package io.revmirror.etcd.watch;

import com.google.protobuf.ByteString;
import io.revmirror.engine.EngineView;
import io.revmirror.engine.batch.ChangeBatch;
import io.revmirror.engine.batch.ChangeCursor;
import io.revmirror.engine.batch.ChangeType;
import io.revmirror.engine.model.StoredRow;
import io.revmirror.etcd.api.Event;
import io.revmirror.etcd.api.KeyValue;
import io.revmirror.etcd.api.WatchResponse;
import io.revmirror.etcd.call.EtcdMessages;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Encodes the events of one response. */
final class EventEncoder {
  /** A response ends at the first revision boundary after this size; a fragment ends at once. */
  private static final int RESPONSE_TARGET_BYTES = 1 << 20;

  /** The previous values of a revision have expired. */
  static final class PreviousRowsException extends Exception {
    private static final long serialVersionUID = 1;

    private final long compactRevision;

    PreviousRowsException(String message, long compactRevision) {
      super(message);
      this.compactRevision = compactRevision;
    }

    /** Returns the lowest revision at which a new watcher can start. */
    long getCompactRevision() {
      return compactRevision;
    }
  }

  private final EncodedEvents.Selection selection;
  private final @Nullable EngineView view;
  private final List<EncodedEvents.Fragment> fragments = new ArrayList<>();
  private final List<Event> events = new ArrayList<>();
  private long responseBytes;
  private long fragmentBytes;

  /** {@code view} supplies the previous values, and is null if the selection has none. */
  EventEncoder(EncodedEvents.Selection selection, @Nullable EngineView view) {
    this.selection = selection;
    this.view = view;
  }

  /** Call it once. The selection must not be empty. */
  EncodedEvents encodeEvents(ChangeBatch batch) throws PreviousRowsException {
    ChangeCursor cursor = batch.openCursor();
    int ordinal = 0;
    while (responseBytes < RESPONSE_TARGET_BYTES && cursor.nextCommit()) {
      for (; ordinal < selection.ordinals().length() && cursor.nextChange(); ordinal++) {
        if (selection.ordinals().get(ordinal)) {
          addEvent(cursor);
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

  private @Nullable StoredRow findPreviousRow(ChangeCursor cursor) throws PreviousRowsException {
    if (view == null) {
      return null;
    }
    if (cursor.getRevision() <= view.getOldestRowRevision()) {
      throw new PreviousRowsException(
          "the previous values of revision " + cursor.getRevision() + " have expired",
          view.getOldestRowRevision() + 1);
    }
    return view.getRowsAt(cursor.getRevision() - 1).getRow(cursor.copyKey());
  }

  private void finishFragment() {
    fragments.add(
        new EncodedEvents.Fragment(
            WatchResponse.newBuilder().addAllEvents(events).build().toByteString(),
            events.getLast().getKv().getModRevision()));
    events.clear();
    fragmentBytes = 0;
  }

  private static Event createEvent(ChangeCursor cursor, @Nullable StoredRow previousRow) {
    Event.Builder event = Event.newBuilder();
    if (cursor.getType() == ChangeType.PUT_ROW) {
      event.setKv(EtcdMessages.toKeyValue(cursor.copyRow()));
    } else {
      event
          .setType(Event.EventType.DELETE)
          .setKv(
              KeyValue.newBuilder()
                  .setKey(ByteString.copyFrom(cursor.copyKey()))
                  .setModRevision(cursor.getRevision()));
    }
    return (previousRow == null ? event : event.setPrevKv(EtcdMessages.toKeyValue(previousRow)))
        .build();
  }
}
