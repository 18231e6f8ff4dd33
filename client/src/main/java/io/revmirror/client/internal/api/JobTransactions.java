package io.revmirror.client.internal.api;

import io.revmirror.client.Client;
import io.revmirror.client.CommitResult;
import io.revmirror.client.Transaction;
import io.revmirror.client.TransactionOptions;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Starts the transactions of a bulk job, whose caller may block the application's executor. */
interface JobTransactions {
  /** Like {@link Client#transactAsync}, but it needs no thread of that executor. */
  <T> CompletableFuture<CommitResult<T>> startTransaction(
      TransactionOptions options, Function<Transaction, T> body);
}
