package io.revmirror.systemtests.faults.worker;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.etcd.jetcd.ByteSequence;
import io.etcd.jetcd.KeyValue;
import io.revmirror.systemtests.faults.history.RowState;

/** Converts between the keys of a history and the keys of the store, which have a prefix. */
record EtcdNamespace(String prefix) {
  ByteSequence encodeKey(String key) {
    return ByteSequence.from(prefix + key, UTF_8);
  }

  RowState decodeRow(KeyValue row) {
    return new RowState(
        row.getKey().toString(UTF_8).substring(prefix.length()),
        row.getValue().toString(UTF_8),
        row.getCreateRevision(),
        row.getModRevision(),
        row.getVersion());
  }
}
