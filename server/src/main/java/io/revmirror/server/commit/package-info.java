/**
 * The leader's write path. {@link io.revmirror.server.commit.CommitPipeline} is its entry point,
 * and lives for one term. All of its state belongs to the core loop.
 *
 * <pre>{@code
 * submit -> OperationScheduler -> Committer -> Batcher -> Raft log
 *                  ^                  |            |
 *                  +---- Postponed ---+          reply, once the batch is applied
 * }</pre>
 *
 * <p><b>Operations.</b> This package turns each kind of write into a {@code WriteOperation}: a
 * client's commit request, a {@code Procedure} such as an etcd transaction, and a step of an index
 * build. An operation computes its changes and answers its caller. It decides nothing.
 *
 * <p><b>Scheduling</b> (package {@code scheduler}). Clients get equal shares of counted cost. An
 * operation within {@code CostMeter.MAX_INLINE_NANOS} waits in the {@code InlineQueue}, and is
 * evaluated on the core loop. Any other waits in the {@code WorkerQueue}, and a worker evaluates it
 * on a snapshot while inline operations continue. If one of those outdates that evaluation, it is
 * repeated under <em>evaluation locks</em> on what it read. The {@code Pacer} limits bulk traffic.
 *
 * <p><b>Validation</b> (packages {@code validation} and {@code session}). Everything is checked
 * against the <em>pending state</em>: the published rows, plus the commits that this leader has
 * accepted since. A request is deduplicated by its session, its reads are compared with the recent
 * changes, and its guards and writes give a {@code ChangeSet}, which includes the index entries. A
 * client loop has usually prepared that, encoded and with the hashes of the reads, so the core loop
 * only proves that it is current.
 *
 * <p><b>Decision</b> (package {@code decision}). The {@code Committer} checks a valid change set
 * against the quotas, the locks and the caller's admission, and alone appends it to the open batch.
 * Its {@code Decision} tells the operation what to answer, and the scheduler where a postponed one
 * waits.
 *
 * <p><b>Conflicts</b> (package {@code retrylock}). Transactions that conflict on one key or range
 * retry in turn, each under a <em>retry lock</em> that postpones the commits that would invalidate
 * it. Locks of either kind change only the order of decisions, never whether a commit is valid.
 *
 * <p><b>Replies</b> (package {@code batch}). A reply that depends on the pending state, a rejection
 * too, waits until its batch has committed. A refusal depends on no row, and needs no batch. If the
 * term ends first, the outcome is unknown for a proposed batch, and refused for any other.
 */
package io.revmirror.server.commit;
