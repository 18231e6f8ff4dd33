package io.revmirror.client;

import io.revmirror.engine.model.IndexSpec;
import io.revmirror.engine.model.IndexState;
import io.revmirror.engine.model.TransactionId;
import io.revmirror.protocol.ErrorCode;
import org.jspecify.annotations.Nullable;

/**
 * Lets any role declare an index that exists already. The store denies the write itself, because
 * the index could be dropped between its access check and its validation.
 */
final class IndexCreator {
  private IndexCreator() {}

  @SuppressWarnings("NullAway") // NullAway ignores the @Nullable type argument of CommitResult.
  static CommitResult<@Nullable Void> createIndex(Client client, IndexSpec spec) {
    try {
      return client.write(transaction -> transaction.createIndex(spec));
    } catch (RejectedException e) {
      if (e.getCode() == ErrorCode.PERMISSION_DENIED) {
        ReadResult<Boolean> exists = client.readFresh(view -> containsIndex(view, spec));
        if (exists.value()) {
          return new CommitResult<@Nullable Void>(null, exists.revision(), TransactionId.NONE, 1);
        }
      }
      throw e;
    }
  }

  private static boolean containsIndex(View view, IndexSpec spec) {
    return view.findIndex(spec.name())
        .filter(index -> index.spec().equals(spec) && index.state() != IndexState.FAILED)
        .isPresent();
  }
}
