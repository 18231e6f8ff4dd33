package io.revmirror.client.internal.api;

import io.revmirror.client.Transaction;
import io.revmirror.client.View;
import io.revmirror.client.internal.transaction.TransactionBuffer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Marks the thread that runs a transaction body. Any other access to the store from there would
 * escape the transaction (P3): a read is not validated, and a write is repeated by every attempt.
 */
final class TransactionScope {
  private static final ScopedValue<View> CURRENT_TRANSACTION = ScopedValue.newInstance();

  private TransactionScope() {}

  static <T extends @Nullable Object> T runBody(
      Function<Transaction, T> body, TransactionBuffer buffer) {
    Transaction transaction = new DefaultTransaction(buffer);
    return ScopedValue.where(CURRENT_TRANSACTION, transaction).call(() -> body.apply(transaction));
  }

  static void requireOutsideBody() {
    if (CURRENT_TRANSACTION.isBound()) {
      throw createEscapeFailure("a client");
    }
  }

  /** Throws if this thread runs the body of a transaction other than {@code view}. */
  static void requireReadable(View view) {
    if (!CURRENT_TRANSACTION.orElse(view).equals(view)) {
      throw createEscapeFailure("a snapshot or another view");
    }
  }

  private static IllegalStateException createEscapeFailure(String subject) {
    return new IllegalStateException(
        subject
            + " is used inside a transaction body, where its reads are not validated and its writes"
            + " are not atomic; use the Transaction's own get, find, count, put and delete");
  }
}
