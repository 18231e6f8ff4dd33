# With a truncated segment, `revert` left a job's rows and counted them as needing no change.

A model testing the operator's tools truncated the second of a job's two segments after the job's end, and compacted the cluster. The keys
came from the readable blocks, but the replay stopped before the whole segment, so those rows never saw their selected change.

The replay now must reach the selection's last revision, or the revert fails. After that it reads as far as the blocks are intact, so damage
to later commits no longer fails a revert either.

Test: `RevertTest.restoresEveryRowOfAJobWhoseSecondSegmentIsTruncatedAfterIt`.
