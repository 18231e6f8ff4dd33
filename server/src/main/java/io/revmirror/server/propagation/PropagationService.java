package io.revmirror.server.propagation;

import io.revmirror.protocol.ErrorCode;
import io.revmirror.protocol.Failure;
import io.revmirror.protocol.Message;
import io.revmirror.protocol.propagation.IssuersReply;
import io.revmirror.protocol.propagation.PropagationReply;
import io.revmirror.protocol.read.SkippedRange;
import io.revmirror.server.consensus.RaftDriver;
import io.revmirror.server.consensus.RaftHandle;
import java.util.function.Consumer;

/**
 * Answers the two requests of a revocation barrier. Thread-safe; replies come from the core loop.
 */
public final class PropagationService {
  private final RaftHandle raft;
  private final ReadPermits permits;

  public PropagationService(RaftHandle raft) {
    this.raft = raft;
    permits = new ReadPermits(raft.getContext().coreLoop(), raft.getContext()::getNanoTime);
  }

  public ReadPermits getPermits() {
    return permits;
  }

  /** Answers an {@code IssuersRequest}, which needs a majority. */
  public void listIssuers(long revision, Consumer<Message> receiver) {
    raft.executeOnCoreLoop(
        driver ->
            raft.getReadBarrier()
                .waitUntilCurrent(
                    () -> receiver.accept(createIssuersReply(driver, revision)), receiver::accept));
  }

  /** Answers a {@code PropagationRequest}. */
  public void confirmPropagation(long revision, Consumer<Message> receiver) {
    raft.executeOnCoreLoop(
        driver ->
            driver
                .getReplica()
                .waitForRevision(revision, () -> waitForHolders(driver, revision, receiver)));
  }

  private Message createIssuersReply(RaftDriver driver, long revision) {
    long storeRevision = raft.getEngine().getRevision();
    if (storeRevision < revision) {
      return new Failure(
          ErrorCode.FUTURE_REVISION,
          "revision " + revision + " is above the store's revision " + storeRevision);
    }
    if (SkippedRange.isLost(revision, raft.getSkippedRanges())) {

      return new Failure(ErrorCode.FUTURE_REVISION, SkippedRange.createRefusal(revision).message());
    }
    if (SkippedRange.isOmitted(revision, raft.getSkippedRanges())) {
      return new Failure(ErrorCode.FUTURE_REVISION, SkippedRange.describeOmission(revision));
    }
    if (SkippedRange.isAmbiguous(revision, raft.getSkippedRanges())) {
      return new Failure(ErrorCode.FUTURE_REVISION, SkippedRange.describeAmbiguity(revision));
    }
    return new IssuersReply(
        driver.getRaft().getReadRequesters().getAgeNanosByNonce().entrySet().stream()
            .map(
                age ->
                    new IssuersReply.Issuer(
                        age.getKey(), ReadPermits.PERMIT_NANOS - age.getValue()))
            .filter(issuer -> issuer.remainingNanos() > 0)
            .toList());
  }

  /** Once {@code revision} is published, no later answer to a probe is below it. */
  private void waitForHolders(RaftDriver driver, long revision, Consumer<Message> receiver) {
    if (raft.getEngine().getRevision() < revision) {
      receiver.accept(
          new Failure(
              ErrorCode.NOT_READY,
              "node " + raft.getContext().getNodeId() + " has not reached revision " + revision));
    } else if (SkippedRange.isLost(revision, raft.getSkippedRanges())) {
      // A mirror that raised its minimum revision to that revision would count as having seen it.
      receiver.accept(SkippedRange.createRefusal(revision));
    } else {
      long nonce = driver.getRaft().getReadRequesters().getOwnNonce();
      permits.waitForHolders(revision, () -> receiver.accept(new PropagationReply(nonce)));
    }
  }
}
