# The manual

## Problem

Followed as a new user would, the manual of 0.3.0 was accurate but hard to read. The performance page was a scorecard of targets, the benchmark page had
355 lines, and some passages stated a rule of the design instead of what to do. The release archive had 18 dead links, because it had the manual without
the journal and the examples.

## Decisions

These were made by reasoning, without a trial.

| Question | Chosen | Rejected |
|---|---|---|
| Where do rules and proofs go? | Users' pages say what to do, and link to the pages for people who change the product. | Deleting them loses the reason for a limit. |
| Where do targets go? | [targets.md](targets.md). The manual has each figure once, with its version. | An operator cannot size a cluster from verdicts. |
| Where are benchmark cases defined? | In the Javadoc of their enums; options are in `--help`. | The manual's tables repeated both. |
| How does the archive keep its links? | It contains the journal and the examples' sources. | There is no public address to rewrite them to. Without links, a figure has no evidence. |
| How are links checked? | `DocumentationLinksTest` parses the repository's Markdown, and `ReleaseArchiveIT` the packaged directory. | A script that runs once, as below, misses every later change. A regular expression takes comments in code blocks for headings. |

The figure for [CPU limits](../docs/application-faults.md#cpu-limits), a commit p99 of 50 ms against 11, is from a trial of a busy application whose conditions
are not recorded. The alternative settings are from the documentation of Kubernetes and systemd, and were not timed.

## The review before 0.2.0

A model that had written none of the changes compared the manual with the code.

| Finding | Action |
|---|---|
| `operations.md` described only a rolling upgrade, which the two versions refuse | It links to the steps in the changelog. |
| The changelog lacked four fixes, the new `OVERLOADED` case, and the changes to the heap, the bandwidth budget and checkpoints | Added |
| Operators were not told of the resident 1 GiB heap or the polling thread; the wire format lacked compressed frames | Added |
| `simulation.md` reported a run on a commit before the release | Removed; [simulation.md](simulation.md) has it. |

A script checked links, anchors, and the identifiers and options in the manual. Numeric limits were compared with the constants by
reading, and the metric names with a running node's.

## The review before 0.6.0

A model followed the README and the guides from the built archive, with a Maven project of its own, and tried likely mistakes.

| Finding | Action |
|---|---|
| `watch --after 0` started at the current revision, because 0 was the option's default. A consumer with no stored position skipped every earlier commit. | It is refused, as in Java. Starting at revision 1 instead would change what an existing script receives without an error. |
| `member add --replica` reported plain success for a node that still had the disk of the cluster before a restore | It prints why the replica is unreachable. It still adds one, so that a replica can be added before it runs. |
| Three refusals named no remedy, `history` printed the store's own commits without a name, and `txn --help` lacked four operations | Fixed |
| No page said that a restore drops the replicas, or that a backup file cannot be exported | Added |
| The manual advised `setSchema` at each server's start. After a change of the schema, a restarted old server would set the old one or fail. | The advice is now to set it from the deployment. |
| The format page gave 5 as the membership version of an upgraded cluster | It is 6. |

The classes and most limits in the architecture and write path pages were compared with the code's constants by reading; one bound was missing.
