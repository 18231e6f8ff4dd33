# Stores of 50 million rows

## Problem

Some bounds were constants, chosen for 20 million rows. By estimate, two would break near 100 million, and nobody had run the long operations above 20 million under load.

| Bound | Now |
|---|---|
| 4 GiB of log and old checkpoints for downloads | At least one checkpoint and the raw data's size, which is two of the longest [intervals](checkpoints.md#spacing-by-the-log-rate). A third of the disk quota still limits it. |
| 16,384 chunks in `PeerTracker` | Removed. Only chunks of real checkpoints enter, each for a minute. |
| The leader kept its log only 10 s after a node's download | It keeps what a node is reading, within the same disk bound. Otherwise a checkpoint during a long catch-up forces a second download. |
| A manifest must fit in one frame | Kept: by estimate it holds several hundred million rows of the fleet's size. |

Nodes report checkpoints, downloads and replays with their progress, and the commands that wait for them print it.

## Method

[`time-large-store`](drivers/time-large-store) `DIRECTORY PORT ROWS 6000` at 385e59f0: three nodes without an AOT cache, and two mirrors with 6,000 transactions a second on
500,000 further rows. The load pauses for about 2 s after each 40 s, to check its answers. Both sizes ran at once, each on 16 cores of one 32-core machine with one disk.
**Each ran once.** The host withheld 38 CPU s in 15 minutes.

| Step | 20 million, s | 50 million, s | Ratio |
|---|---|---|---|
| `import`, with one index | 287 | 501 | 1.7 |
| An index over 40% of the rows | 57 | 114 | 2.0 |
| `compact` | 40 | 54 | 1.4 |
| A cold mirror, right after that | 8 | 16 | 1.9 |
| A killed follower is ready again | 7 | 11 | 1.6 |
| `member replace` | 8 | 13 | 1.6 |
| Transaction p99 of each 40 s, ms | 5 to 917 | 6 to 63 | |

Every step succeeded, with one download for the new node, and no election, refused read or wrong answer.

- The smaller run had a p99 of 66 to 917 ms in five of its ten phases, and a slower import, which flatters the first two ratios. We did not find out why.
- The mirror, the restart and the replacement follow a checkpoint, so they replay little. The longest replay was not timed.
- All nodes wrote the same revisions, except twice at 50 million. Both fit a quota that the free space had lowered to about 11 GB, which the leader did not take into account.
  It does now; the run was not repeated.

## Checkpoints during an import

The same driver without load, 20 million rows, one run each, beside the larger run. The figures are node 1's when the import ended.

| Commit | Import, s | Checkpoints | Their CPU s | Of the node's | MB written |
|---|---|---|---|---|---|
| 591d0463 | 108 | 18 | 85 | 435 | 2,531 |
| 385e59f0 | 89 | 5 | 32 | 252 | 932 |

Other changes lie between these commits, so only the checkpoints' columns belong to the spacing. The checkpoint that follows the import is not counted, and costs about 15 s more.
