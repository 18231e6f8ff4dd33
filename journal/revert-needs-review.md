# A revert restores only reviewed rows

## Problem

`revert --yes` granted permissions again. Each fix recorded or inferred one more kind of revocation, and a model testing the tools then found another:

| The revocation after the job | Fix |
|---|---|
| A delete of the absent key or its prefix | [The delete is recorded](revert-review.md). |
| An etcd delete that found no row | [The next commit records its range](bug-revert-after-empty-etcd-delete.md). |
| Deletes of the rows that an index query or a 0.3.0 prefix scan found | `RevocationDetector` infers the possible scope of each later commit, and `--include-possibly-revoked` overrides it. An ordinary later delete or update also makes it skip rows. |
| A query that found no row, or a filter that removed no adjacent row | None |
| A check that found the account already disabled, or the deny row already there | None |

No rule can close the last two. Take two runs in which a job deletes ann's only grant. In the first nothing follows, and the revert must
restore the grant. In the second an application queries her grants to delete them, finds none and commits nothing. The log, the backup and the rows
are equal, so every rule gives both runs one result.

## Options

All were judged by reasoning.

| Option | Verdict |
|---|---|
| Record the reads of transactions without writes | An application that reads its mirror sends nothing. A permission check has the same reads, so each user whom the job locked out would count as revoked. |
| Skip absent rows after any later deletion | On a busy store that is all of them, and the operator would override it without a review. |
| Require a review only for rows that return or join an index entry | The wrong guess of 0.5.0's documentation. Setting `enabled` to true and deleting `denied/cy` do neither, and both grant. |
| Require a plan or named keys for every row | Chosen. 0.5.0 rejected it because a plan holds no more evidence than the preview. But the operator has evidence that the store lacks, and the default must not grant. |

In Java, `apply` throws until `retainRows` or `retainKeys` was called. A new parameter would fail at compile time instead, but it would also break the programs that already review.

The detector stays: it withholds rows that a reviewer would miss, and it covers traced revocations between the review and the commit.
A revocation that writes nothing after the review is still undone, so the manual's last step repeats those.

## Attempts to break it

A model tried these plans on three nodes, and none restored an unreviewed row. Refused: commented, joined or truncated lines, an added or repeated member, and a plan from a wider
selection. Read correctly: an empty plan, a byte order mark with CRLF, and `--plan` with `--key`, which intersect. A stale plan skipped the rows that were deleted or written since,
and a repeated one kept a later delete.

## Tests

`RevertReviewTest`. The other tests of `revert` apply a plan with every row, even the possibly revoked ones, so that the plan hides no fault of the detector.
