package io.revmirror.systemtests.simulation.invariants;

import io.revmirror.systemtests.simulation.model.ClientHistory;
import io.revmirror.systemtests.simulation.model.ClientHistory.Call;
import io.revmirror.systemtests.simulation.model.ClientHistory.CallKind;
import io.revmirror.systemtests.simulation.model.StoreModel;

/** An invariant that says which calls must return at least the revision of which earlier calls. */
abstract class RevisionOrder extends Invariant {
  abstract boolean mustInclude(Call earlier, Call later);

  @Override
  final void checkHistory(ClientHistory history, StoreModel model) {
    for (int index = 0; index < history.calls.size(); index++) {
      Call later = history.calls.get(index);
      for (Call earlier : history.calls.subList(0, index)) {
        if (later.revision() < earlier.revision() && mustInclude(earlier, later)) {
          throw createViolation(later + " does not include " + earlier);
        }
      }
    }
  }

  static boolean isRead(Call call) {
    return call.kind() == CallKind.READ
        || call.kind() == CallKind.FRESH_READ
        || call.kind() == CallKind.STALE_READ;
  }

  static boolean isLaterReadOnSameHost(Call earlier, Call later) {
    return isRead(later)
        && later.host().equals(earlier.host())
        && earlier.endNanos() <= later.startNanos();
  }
}
