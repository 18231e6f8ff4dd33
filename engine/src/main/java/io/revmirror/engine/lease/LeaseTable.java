package io.revmirror.engine.lease;

import io.revmirror.engine.batch.ChangeCursor;
import io.revmirror.engine.batch.ChangeType;
import io.revmirror.engine.batch.LeaseChange;
import io.revmirror.engine.codec.ByteReader;
import io.revmirror.engine.codec.ByteWriter;
import io.revmirror.engine.codec.MalformedDataException;
import io.revmirror.engine.model.Lease;
import io.revmirror.engine.model.StoredRow;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The etcd leases and their keys after the applied batches. One thread applies and captures; any
 * thread may read.
 *
 * <p>A lease is attached to a <em>version</em> of a row, not to its key. So any later write
 * detaches the key without knowing of leases, and a reader of any revision finds the lease of the
 * version that it sees. Replaced versions are remembered up to {@link #MAX_REPLACED_BYTES}. See
 * journal/leases.md.
 *
 * <pre>
 * table = list&lt;lease&gt; list&lt;key:bytes modRevision:varint leaseId:i64&gt;     no bytes if it is empty
 * </pre>
 */
public final class LeaseTable {
  /**
   * Bounds the heap of a node, and with the weight of keys also the encoding, to a third of this.
   */
  public static final long MAX_BYTES = 128 << 20;

  public static final int LEASE_BYTES = 512;

  private static final int KEY_OVERHEAD_BYTES = 256;
  private static final int KEY_WEIGHT = 3;
  private static final long MAX_REPLACED_BYTES = 32 << 20;

  private record Attachment(RowVersionId version, long leaseId) {}

  /** {@code version} was the current one up to the revision before {@code endRevision}. */
  private record Replacement(RowVersionId version, long endRevision) {}

  private final Map<Long, Lease> leasesById = new ConcurrentHashMap<>();

  /** The current and the remembered versions. */
  private final Map<RowVersionId, Attachment> attachmentsByVersion = new ConcurrentHashMap<>();

  /** The current versions of each lease that has any. */
  private final Map<Long, Set<RowVersionId>> versionsByLeaseId = new ConcurrentHashMap<>();

  // Only the applying thread uses these two.
  private final Map<ByteBuffer, Attachment> attachmentsByKey = new HashMap<>();
  private final Queue<Replacement> replacements = new ArrayDeque<>();

  private long replacedBytes;
  private final AtomicLong keyBytes = new AtomicLong();
  private volatile int keyCount;
  private volatile long oldestRevision;

  /** Continues from a result of {@link #capture} at {@code revision}. */
  public LeaseTable(byte[] encoded, long revision) {
    oldestRevision = revision;
    if (encoded.length > 0) {
      ByteReader reader = new ByteReader(encoded);
      reader.readList(Lease::readFrom).forEach(lease -> leasesById.put(lease.id(), lease));
      List<Attachment> attachments = reader.readList(LeaseTable::readAttachment);
      attachments.forEach(this::addAttachment);
      reader.requireEnd();
      if (keyCount != attachments.size()) {
        throw new MalformedDataException("the lease table attaches a key twice");
      }
    }
  }

  /** Returns what one attached key counts toward {@link #MAX_BYTES}. */
  public static int countKeyBytes(byte[] key) {
    return KEY_OVERHEAD_BYTES + KEY_WEIGHT * key.length;
  }

  /** Applies the current commit of {@code cursor}, and reads its remaining changes. */
  public void applyCommit(ChangeCursor cursor) {
    while (cursor.nextChange()) {
      if (cursor.getType() == ChangeType.LEASE_CHANGE) {
        applyChange(cursor.copyLeaseChange(), cursor.getRevision());
      } else if (attachmentsByKey.isEmpty() && cursor.isRowChange()) {
        return; // Lease changes precede row changes.
      } else if (cursor.isRowChange()) {
        detachKey(
            ByteBuffer.wrap(cursor.getBuffer(), cursor.getKeyOffset(), cursor.getKeyLength()),
            cursor.getRevision());
      }
    }
  }

  /** Returns the encoder of the present state, which any thread may run. */
  public Supplier<byte[]> capture() {
    List<Lease> leases = listLeases();
    List<Attachment> attachments = new ArrayList<>(attachmentsByKey.values());
    return () ->
        leases.isEmpty()
            ? new byte[0]
            : new ByteWriter()
                .writeList(leases, Lease::writeTo)
                .writeList(attachments, LeaseTable::writeAttachment)
                .toByteArray();
  }

  public @Nullable Lease findLease(long leaseId) {
    return leasesById.get(leaseId);
  }

  public List<Lease> listLeases() {
    return new ArrayList<>(leasesById.values());
  }

  /** Returns a live view of the versions that {@code leaseId} holds. */
  public Collection<RowVersionId> getVersions(long leaseId) {
    return Collections.unmodifiableSet(versionsByLeaseId.getOrDefault(leaseId, Set.of()));
  }

  /** Returns the lease of a version that no applied commit has replaced, or {@link Lease#NO_ID}. */
  public long findLeaseId(StoredRow row) {
    Attachment attachment =
        attachmentsByVersion.isEmpty()
            ? null
            : attachmentsByVersion.get(new RowVersionId(row.key(), row.modRevision()));
    return attachment == null ? Lease.NO_ID : attachment.leaseId();
  }

  /** Returns the lease of a row of {@code revision}, or nothing if that may have been forgotten. */
  public OptionalLong findLeaseIdAt(StoredRow row, long revision) {
    long leaseId = findLeaseId(row);
    // The bound rises before a version is forgotten, so it is read last.
    return leaseId == Lease.NO_ID && revision < oldestRevision
        ? OptionalLong.empty()
        : OptionalLong.of(leaseId);
  }

  /** Returns the lowest revision for which {@link #findLeaseIdAt} has every answer. */
  public long getOldestRevision() {
    return oldestRevision;
  }

  public int getLeaseCount() {
    return leasesById.size();
  }

  public int getKeyCount() {
    return keyCount;
  }

  /** Returns what counts toward {@link #MAX_BYTES}. */
  public long countBytes() {
    return keyBytes.get() + (long) LEASE_BYTES * getLeaseCount();
  }

  private void applyChange(LeaseChange change, long revision) {
    switch (change) {
      case LeaseChange.Put(Lease lease) -> leasesById.put(lease.id(), lease);
      case LeaseChange.Drop(long leaseId) -> leasesById.remove(leaseId);
      case LeaseChange.Attach(long leaseId, byte[] key) -> {
        detachKey(ByteBuffer.wrap(key), revision);
        addAttachment(new Attachment(new RowVersionId(key, revision), leaseId));
      }
    }
  }

  private void addAttachment(Attachment attachment) {
    RowVersionId version = attachment.version();
    attachmentsByVersion.put(version, attachment);
    attachmentsByKey.put(ByteBuffer.wrap(version.key()), attachment);
    versionsByLeaseId
        .computeIfAbsent(attachment.leaseId(), _ -> ConcurrentHashMap.newKeySet(1))
        .add(version);
    keyBytes.addAndGet(countKeyBytes(version.key()));
    keyCount = attachmentsByKey.size();
  }

  /** The commit of {@code revision} writes {@code key}. It keeps an attachment of that commit. */
  private void detachKey(ByteBuffer key, long revision) {
    Attachment attachment = attachmentsByKey.get(key);
    if (attachment == null || attachment.version().modRevision() == revision) {
      return;
    }
    RowVersionId version = attachment.version();
    attachmentsByKey.remove(key);
    versionsByLeaseId.computeIfPresent(
        attachment.leaseId(),
        (_, versions) -> versions.remove(version) && versions.isEmpty() ? null : versions);
    keyBytes.addAndGet(-countKeyBytes(version.key()));
    keyCount = attachmentsByKey.size();
    replacements.add(new Replacement(version, revision));
    replacedBytes += KEY_OVERHEAD_BYTES + version.key().length;
    while (replacedBytes > MAX_REPLACED_BYTES) {
      Replacement oldest = replacements.remove();
      oldestRevision = oldest.endRevision();
      attachmentsByVersion.remove(oldest.version());
      replacedBytes -= KEY_OVERHEAD_BYTES + oldest.version().key().length;
    }
  }

  private static Attachment readAttachment(ByteReader reader) {
    return new Attachment(
        new RowVersionId(reader.readBytes(), reader.readVarLong()), reader.readLong());
  }

  private static void writeAttachment(Attachment attachment, ByteWriter writer) {
    RowVersionId version = attachment.version();
    writer
        .writeBytes(version.key())
        .writeVarLong(version.modRevision())
        .writeLong(attachment.leaseId());
  }
}
