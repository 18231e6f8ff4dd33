package io.revmirror.engine.batch;

import io.revmirror.engine.codec.ByteReader;
import io.revmirror.engine.codec.ByteWriter;
import io.revmirror.engine.codec.MalformedDataException;
import io.revmirror.engine.model.Lease;

/** A change of the etcd leases. It changes no row, and precedes the row changes of its commit. */
public sealed interface LeaseChange {
  long getLeaseId();

  void writeTo(ByteWriter writer);

  static LeaseChange readFrom(ByteReader reader) {
    int kind = reader.readVarInt();
    return switch (kind) {
      case Put.KIND -> new Put(Lease.readFrom(reader));
      case Attach.KIND -> new Attach(reader.readLong(), reader.readBytes());
      case Drop.KIND -> new Drop(reader.readLong());
      default -> throw new MalformedDataException("unknown kind of lease change " + kind);
    };
  }

  /** Grants a lease, or marks it as ending. */
  record Put(Lease lease) implements LeaseChange {
    private static final int KIND = 0;

    @Override
    public long getLeaseId() {
      return lease.id();
    }

    @Override
    public void writeTo(ByteWriter writer) {
      lease.writeTo(writer.writeVarInt(KIND));
    }
  }

  /** Attaches the version of {@code key} that the same commit puts. */
  record Attach(long leaseId, byte[] key) implements LeaseChange {
    private static final int KIND = 1;

    @Override
    public long getLeaseId() {
      return leaseId;
    }

    @Override
    public void writeTo(ByteWriter writer) {
      writer.writeVarInt(KIND).writeLong(leaseId).writeBytes(key);
    }
  }

  /** Removes a lease. The same commit deletes its remaining keys. */
  record Drop(long leaseId) implements LeaseChange {
    private static final int KIND = 2;

    @Override
    public long getLeaseId() {
      return leaseId;
    }

    @Override
    public void writeTo(ByteWriter writer) {
      writer.writeVarInt(KIND).writeLong(leaseId);
    }
  }
}
