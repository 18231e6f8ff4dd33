# Deletes that find no row, and a reviewable revert

## Problem

A faulty job deleted a grant, an operator revoked the same grant, and the revert of the job restored it: the second delete was no commit.
It also printed "saved", as a mistyped key did. A revocation through an index that found nothing was equally invisible, and the preview
only counted rows. Given the times that `history` printed, `revert` missed the job's first commit.

All options below were decided by argument. The effect on commit latency was not measured.

## Recording a delete of an absent key

Mirrors and backups of 0.3.0 keep decoding every batch during and after an upgrade.

| Option | Verdict |
|---|---|
| A new change type | 0.3.0 cannot decode it. |
| An ordinary row deletion | 0.3.0 applies it, but its listeners and every etcd watch would report a row that never existed. |
| In the batch's metadata | Outside the history hash, and 0.3.0 nodes refuse unknown metadata. |
| The removal of an absent row from index 0 | Chosen. 0.3.0 already ignores the removal of a member whose row is absent, so it needs no upgrade marker. |

**It conflicts like a write.** A revert learns of later commits from a stream, and relies on the conflict window for the rest. If the record
did not conflict, a revocation in that last interval would be undone. The same rule stops the delayed `put` of a killed command, and it
replaced `BulkWriter`'s splitting of a commit that puts and deletes one key. The cost: a blind delete of an absent key now takes a revision and
reruns its readers, as a put of an equal value does.

## Recording a prefix

| Option | Verdict |
|---|---|
| The whole prefix, in the first commit | Wrong after an interruption, and for a row that a job deletes before the scan reaches it. |
| Each commit records the range that it read and emptied | Chosen. |
| Ranges in the conflict window | Exact, but every validation would compare its keys with the recent ranges, on the core loop and on workers. |
| A range counts as a write of the empty key, which a revert validates when it restores an absent row | Chosen. Ordinary commits pay nothing. A revert reruns a commit after any prefix deletion. |

## The count

| Option | Verdict |
|---|---|
| The client reads each key first | Always exact, but a delete would take another round trip and need a serving mirror. |
| Keep the count with each transaction's outcome | Changes the checkpoint format and enlarges every outcome, for failovers only. |
| The leader's reply, or the commit in the mirror's stream | Chosen. One byte for each reply. An outcome that had to be resolved has no count, and says so. |

## Review

An empty index query cannot be recorded without making reads write. So the preview derives the entries that each row would join, with the
store's own extractor. A plan names each row by key, revision and restored value, so a plan of another selection or an edited value is
refused and not half applied.

The first version sorted inside the stream of rows, whose iterator then buffered all of them: the preview of a million rows exhausted a
heap of 768 MB. It now fits, and applying that plan fits 1 GB.

## Times

A time range selects each commit by its own recorded time. The alternative, all revisions between the first and the last match, would turn one
commit from a leader whose clock was two days ahead into a revert of two days.

## Trials

Each ran once, on a shared machine.

- A mirror, a watch and a backup of 0.3.0 followed a new node through both kinds of record. The mirror's rows were right, the watch printed no
  extra event, and 0.3.0 exported that backup. The new `revert` found the records in it.
- A revert restored a million deleted rows on three nodes, while another prefix of a million rows and 5,800 empty prefixes were deleted. No
  commit ran out of retries.
- The tutorial's first `pom.xml` failed on Maven 3.8, whose default compiler plugin ignores `maven.compiler.release`. The test compiles only
  the page's Java, so the file was built separately.
