package io.revmirror.client.internal.feed;

import io.revmirror.client.FeedPosition;
import io.revmirror.engine.model.CommitOrigin;
import io.revmirror.engine.model.TransactionId;
import java.util.List;
import java.util.Optional;

/** A commit with its subscribed row changes, of which it has at least one. */
public record RawCommit(
    FeedPosition position,
    TransactionId transactionId,
    Optional<CommitOrigin> origin,
    List<RawChange> changes) {}
