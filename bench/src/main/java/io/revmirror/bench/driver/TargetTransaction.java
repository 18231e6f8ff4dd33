package io.revmirror.bench.driver;

/** One attempt of a serializable transaction. Its reads must precede its writes. */
public interface TargetTransaction extends TargetView {
  void putRow(byte[] key, byte[] value);

  void deleteRow(byte[] key);
}
