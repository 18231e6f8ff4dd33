package io.revmirror.protocol.transfer;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.revmirror.engine.codec.ByteWriter;
import io.revmirror.engine.codec.MalformedDataException;
import io.revmirror.engine.snapshot.SnapshotManifest;
import io.revmirror.protocol.Endpoint;
import io.revmirror.protocol.ErrorCode;
import io.revmirror.protocol.Failure;
import io.revmirror.protocol.Message;
import io.revmirror.protocol.rpc.RpcException;
import io.revmirror.protocol.runtime.EventLoop;
import io.revmirror.protocol.snapshot.AttachmentRequest;
import io.revmirror.protocol.snapshot.ChunkReply;
import io.revmirror.protocol.snapshot.ManifestReply;
import io.revmirror.protocol.snapshot.ManifestRequest;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Asks every node for its newest snapshot, and selects the newest that a follower has. The leader's
 * is selected only if no follower offers one. Confined to the download's loop.
 */
final class ManifestSelection {
  /** How long a silent node delays the selection once a follower has made an offer. */
  private static final long REMAINING_REPLIES_TIMEOUT_NANOS = MILLISECONDS.toNanos(250);

  private static final Comparator<Offer> PREFERENCE =
      Comparator.comparing((Offer offer) -> !offer.reply().isLeader())
          .thenComparingLong(Offer::revision);

  /** The manifest is null if {@code reply} has only its first part. */
  private record Offer(Endpoint node, @Nullable SnapshotManifest manifest, ManifestReply reply) {
    long revision() {
      return manifest == null ? reply.revision() : manifest.revision();
    }
  }

  private final EventLoop loop;
  private final SourceConnections connections;
  private final int nodeCount;
  private final DownloadOptions options;
  private final CompletableFuture<SnapshotManifest> result = new CompletableFuture<>();
  private final List<Offer> offers = new ArrayList<>();
  private final List<Failure> failures = new ArrayList<>();

  private boolean isSelected;

  private ManifestSelection(
      EventLoop loop, SourceConnections connections, DownloadOptions options) {
    this.connections = connections;
    this.loop = loop;
    nodeCount = options.nodes().size();
    this.options = options;
  }

  static CompletableFuture<SnapshotManifest> selectManifest(
      EventLoop loop, SourceConnections connections, DownloadOptions options) {
    ManifestSelection selection = new ManifestSelection(loop, connections, options);
    ManifestRequest request =
        new ManifestRequest(
            options.minRevision(),
            options.minLogIndex(),
            options.scope(),
            options.includesLeases());
    for (Endpoint node : options.nodes()) {
      connections.requestLargeReply(node, request, reply -> selection.onReply(node, reply));
    }
    selection.completeIfAllReplied();
    return selection.result;
  }

  private void onReply(Endpoint node, Message reply) {
    switch (reply) {
      case ManifestReply manifestReply -> addOffer(node, manifestReply);
      case Failure failure -> failures.add(failure);
      default -> failures.add(new Failure(ErrorCode.INTERNAL, "unexpected reply " + reply));
    }
    completeIfAllReplied();
  }

  private void addOffer(Endpoint node, ManifestReply reply) {
    try {
      offers.add(
          new Offer(
              node,
              reply.remainingBytes() > 0 ? null : SnapshotManifest.decode(reply.bytes()),
              reply));
      if (!reply.isLeader()) {
        loop.schedule(REMAINING_REPLIES_TIMEOUT_NANOS, this::completeSelection);
      }
    } catch (MalformedDataException e) {
      failures.add(new Failure(ErrorCode.CORRUPT_DATA, String.valueOf(e.getMessage())));
    }
  }

  private void completeIfAllReplied() {
    if (offers.size() + failures.size() == nodeCount) {
      completeSelection();
    }
  }

  private void completeSelection() {
    if (isSelected) {
      return;
    }
    isSelected = true;
    if (!offers.isEmpty()) {
      Offer offer = Collections.max(offers, PREFERENCE);
      SnapshotManifest manifest = offer.manifest();
      if (manifest == null) {
        fetchManifestPart(offer, new ByteWriter().writeRaw(offer.reply().bytes()));
      } else {
        acceptManifest(offer, manifest);
      }
      return;
    }
    List<ErrorCode> codes = failures.stream().map(Failure::code).distinct().toList();
    result.completeExceptionally(
        new RpcException(
            codes.size() == 1 ? codes.getFirst() : ErrorCode.SNAPSHOT_UNAVAILABLE,
            RpcException.Delivery.ANSWERED,
            "no node offers a snapshot: " + failures.stream().map(Failure::message).toList()));
  }

  private void fetchManifestPart(Offer offer, ByteWriter received) {
    connections.requestLargeReply(
        offer.node(),
        new ManifestRequest(
            offer.revision(),
            options.minLogIndex(),
            options.scope(),
            options.includesLeases(),
            received.getSize()),
        reply -> {
          if (!(reply instanceof ManifestReply part)) {
            failFetch(offer, "manifest", reply.toString());
          } else if (part.remainingBytes() > 0) {
            fetchManifestPart(offer, received.writeRaw(part.bytes()));
          } else {
            completeManifest(offer, received.writeRaw(part.bytes()).toByteArray());
          }
        });
  }

  /** Parts of two checkpoints of the same revision fail the manifest's checksum. */
  private void completeManifest(Offer offer, byte[] bytes) {
    try {
      acceptManifest(offer, SnapshotManifest.decode(bytes));
    } catch (MalformedDataException e) {
      failFetch(offer, "manifest", String.valueOf(e.getMessage()));
    }
  }

  private void acceptManifest(Offer offer, SnapshotManifest manifest) {
    if (offer.reply().omittedBytes() == 0) {
      result.complete(manifest);
    } else {
      fetchAttachment(offer, manifest, new ByteWriter());
    }
  }

  private void fetchAttachment(Offer offer, SnapshotManifest manifest, ByteWriter received) {
    connections.requestLargeReply(
        offer.node(),
        new AttachmentRequest(offer.revision(), received.getSize(), options.includesLeases()),
        reply -> {
          if (!(reply instanceof ChunkReply(byte[] part))) {
            failFetch(offer, "attachment", reply.toString());
          } else if (received.writeRaw(part).getSize() < offer.reply().omittedBytes()) {
            fetchAttachment(offer, manifest, received);
          } else {
            completeAttachment(offer, manifest, received.toByteArray());
          }
        });
  }

  /** The node may have replaced its checkpoint with another of the same revision. */
  private void completeAttachment(Offer offer, SnapshotManifest manifest, byte[] attachment) {
    if (ManifestReply.computeChecksum(attachment) == offer.reply().omittedChecksum()) {
      result.complete(manifest.withAttachment(attachment));
    } else {
      failFetch(offer, "attachment", "it does not match its checksum");
    }
  }

  private void failFetch(Offer offer, String partName, String cause) {
    result.completeExceptionally(
        new RpcException(
            ErrorCode.SNAPSHOT_UNAVAILABLE,
            RpcException.Delivery.ANSWERED,
            "cannot fetch the %s of the snapshot of revision %d from %s: %s"
                .formatted(partName, offer.revision(), offer.node(), cause)));
  }
}
