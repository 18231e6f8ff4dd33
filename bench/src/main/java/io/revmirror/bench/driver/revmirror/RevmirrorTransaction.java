package io.revmirror.bench.driver.revmirror;

import io.revmirror.bench.driver.TargetTransaction;
import io.revmirror.client.Transaction;

/** A raw {@link Transaction} as a {@link TargetTransaction}. */
public final class RevmirrorTransaction extends RevmirrorView implements TargetTransaction {
  private final Transaction transaction;

  RevmirrorTransaction(Transaction transaction) {
    super(transaction);
    this.transaction = transaction;
  }

  /** Returns the underlying transaction, for scenarios that use guards. */
  public Transaction getTransaction() {
    return transaction;
  }

  @Override
  public void putRow(byte[] key, byte[] value) {
    transaction.put(key, value);
  }

  @Override
  public void deleteRow(byte[] key) {
    transaction.delete(key);
  }
}
