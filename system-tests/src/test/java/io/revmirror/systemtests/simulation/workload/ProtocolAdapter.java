package io.revmirror.systemtests.simulation.workload;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.revmirror.client.internal.Futures;
import io.revmirror.engine.codec.ByteReader;
import io.revmirror.engine.codec.ByteWriter;
import io.revmirror.protocol.ErrorCode;
import io.revmirror.server.service.StoreService;
import io.revmirror.server.validation.CommitDraft;
import io.revmirror.server.validation.CommitException;
import io.revmirror.systemtests.simulation.model.Attempt;
import io.revmirror.systemtests.simulation.model.ClientHistory;
import io.revmirror.systemtests.simulation.model.ClientHistory.Outcome;
import io.revmirror.systemtests.simulation.model.ItemWrite;
import io.revmirror.testkit.SimulationLog;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Writes from inside a store process as the etcd API does: forwarded to the leader as a procedure.
 */
final class ProtocolAdapter {
  private static final long CLIENT_ID = -1;

  private final StoreService service;
  private final ClientHistory history;

  ProtocolAdapter(StoreService service, ClientHistory history) {
    this.service = service;
    this.history = history;
    service.setLeaderHandler((request, _) -> executeRequest(request));
  }

  void startWrite(List<ItemWrite> writes) {
    int attemptIndex = history.attempts.size();
    String markerKey = Integer.toString(attemptIndex);
    history.attempts.add(
        new Attempt(
            markerKey,
            null,
            writes.stream()
                .filter(
                    write -> write instanceof ItemWrite.Put || write instanceof ItemWrite.Delete)
                .toList()));
    Futures.addCallback(
        service.callLeader(CLIENT_ID, encodeNumber(attemptIndex)),
        (reply, failure) -> {
          if (failure == null) {
            history.acknowledgements.add(new Outcome(markerKey, decodeNumber(reply), "procedure"));
            SimulationLog.recordEvent("commit of a procedure", history.acknowledgements.getLast());
          } else if (((CommitException) failure).toFailure().code() != ErrorCode.OUTCOME_UNKNOWN) {
            history.refusals.add(new Outcome(markerKey, 0, failure.toString()));
          }
        });
  }

  private CompletableFuture<byte[]> executeRequest(byte[] request) {
    Attempt attempt = history.attempts.get((int) decodeNumber(request));
    return service
        .submitProcedure(CLIENT_ID, request.length, draft -> writeRows(attempt, draft))
        .thenApply(result -> encodeNumber(result.revision()));
  }

  private static Attempt writeRows(Attempt attempt, CommitDraft draft) {
    for (ItemWrite write : attempt.writes()) {
      if (write instanceof ItemWrite.Put put) {
        draft.putRow(Schema.ITEMS.toRawKey(put.key()), put.item().toJson().getBytes(UTF_8));
      } else {
        draft.deleteRow(Schema.ITEMS.toRawKey(((ItemWrite.Delete) write).key()));
      }
    }
    draft.putRow(Schema.MARKERS.toRawKey(attempt.markerKey()), new byte[0]);
    return attempt;
  }

  private static byte[] encodeNumber(long number) {
    return new ByteWriter().writeLong(number).toByteArray();
  }

  private static long decodeNumber(byte[] bytes) {
    return new ByteReader(bytes).readLong();
  }
}
