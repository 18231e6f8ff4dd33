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

/**
 * Asks every node for its newest snapshot, and selects the newest that a follower has. The leader's
 * is selected only if no follower offers one. Confined to the download's loop.
 */
final class ManifestSelection {
  /** How long a silent node delays the selection once a follower has made an offer. */
  private static final long REMAINING_REPLIES_TIMEOUT_NANOS = MILLISECONDS.toNanos(250);

  private static final Comparator<Offer> PREFERENCE =
      Comparator.comparing((Offer offer) -> !offer.reply().isLeader())
          .thenComparingLong(offer -> offer.manifest().revision());

  private record Offer(Endpoint node, SnapshotManifest manifest, ManifestReply reply) {}

  private final EventLoop loop;
  private final SourceConnections connections;
  private final int nodeCount;
  private final boolean includesLeases;
  private final CompletableFuture<SnapshotManifest> result = new CompletableFuture<>();
  private final List<Offer> offers = new ArrayList<>();
  private final List<Failure> failures = new ArrayList<>();

  private boolean isSelected;

  private ManifestSelection(
      EventLoop loop, SourceConnections connections, DownloadOptions options) {
    this.connections = connections;
    this.loop = loop;
    nodeCount = options.nodes().size();
    includesLeases = options.includesLeases();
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
      connections.sendRequest(
          node,
          request,
          NodeSources.INITIAL_TIMEOUT_NANOS,
          reply -> selection.onReply(node, reply));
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
      offers.add(new Offer(node, SnapshotManifest.decode(reply.bytes()), reply));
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
      if (offer.reply().omittedBytes() == 0) {
        result.complete(offer.manifest());
      } else {
        fetchAttachment(offer, new ByteWriter());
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

  private void fetchAttachment(Offer offer, ByteWriter received) {
    connections.sendRequest(
        offer.node(),
        new AttachmentRequest(offer.manifest().revision(), received.getSize(), includesLeases),
        NodeSources.INITIAL_TIMEOUT_NANOS,
        reply -> {
          if (!(reply instanceof ChunkReply(byte[] part))) {
            failAttachment(offer, reply.toString());
          } else if (received.writeRaw(part).getSize() < offer.reply().omittedBytes()) {
            fetchAttachment(offer, received);
          } else {
            completeAttachment(offer, received.toByteArray());
          }
        });
  }

  /** The node may have replaced its checkpoint with another of the same revision. */
  private void completeAttachment(Offer offer, byte[] attachment) {
    if (ManifestReply.computeChecksum(attachment) == offer.reply().omittedChecksum()) {
      result.complete(offer.manifest().withAttachment(attachment));
    } else {
      failAttachment(offer, "it does not match its checksum");
    }
  }

  private void failAttachment(Offer offer, String cause) {
    result.completeExceptionally(
        new RpcException(
            ErrorCode.SNAPSHOT_UNAVAILABLE,
            RpcException.Delivery.ANSWERED,
            "cannot fetch the attachment of the %s from %s: %s"
                .formatted(offer.manifest(), offer.node(), cause)));
  }
}
