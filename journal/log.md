# The log

## Problem

One sync is on the path of every commit. The log is also the history that mirrors resume from, and recovery must tell a torn
write (harmless) from damage to acknowledged entries (the node must not vote).

## How to sync

A throwaway program wrote 1,000 bytes and called `fdatasync` once a millisecond for 3 s, with latency counted from the
scheduled start; three rounds, variants alternating. It ran on ext4 on a virtual disk of a 32-core machine that was building
other code, so the figures only rank the variants.

| Variant | p50 in µs | p99 in µs |
|---|---|---|
| Append | 409, 414, 426 | 1,511, 1,787, 1,848 |
| Overwrite prewritten zeros | 324, 366, 414 | 1,775, 1,247, 3,108 |
| The same with `O_DIRECT` | 373, 386, 443 | 1,860, 1,897, 4,619 |

Prewriting gains about 10% here, within the noise. It stays because earlier measurements on the test VMs had an append's sync
at 2.5 ms against 0.4 ms. I expected `O_DIRECT` to help; it did not. Recycling old segments would halve the bytes written, and
was not built: overwriting part of a page that has left the cache puts a read on the commit path.

### Five logs on one disk

A C program had five threads overwrite 3,000 bytes at the same instant, every 2 ms, and recorded the third to finish. Three
alternating rounds on a loaded machine, in µs:

| Variant | p50 | p99 | CPU for one append |
|---|---|---|---|
| `pwrite` and `fdatasync` (kept) | 485, 501, 496 | 1,850, 2,349, 967 | 153 to 166 |
| The same, prewritten 4 KiB at a time | 465, 516, 536 | 4,195, 2,289, 2,178 | 120 to 129 |
| `O_DSYNC` | 442, 516, 514 | 1,783, 2,731, 2,377 | 121 to 152 |
| `O_DIRECT` and `O_DSYNC` | 454, 435, 471 | 2,002, 1,592, 988 | 106 to 133 |

One thread alone took 381 µs, and 374 µs with direct I/O. The device has no forced unit access, so every variant waits for a write
and then a flush. Direct I/O saves about 40 µs, but mirrors that read history would miss the page cache. Nothing was changed.

## Format decisions

- **Groups, not entries, are checksummed.** Only one group is ever unsynced, so a valid header behind an invalid group proves
  damage. With a checksum per entry, sectors persisted out of order would make a torn write look the same.
- **No segment header.** Each group carries its base position, so moving to the prewritten segment costs no rename and no
  extra sync.
- **Truncation starts a new segment.** Overwriting needs an erase and a sync first, or old entries can reappear behind new
  ones. The price is the unused rest of a segment, on leader changes that discard entries.
- **Recovery rewrites the last group.** After a failed sync Linux marks the pages clean. A restarted process would read them,
  sync nothing and acknowledge them.
- **Streams stop at pending writes.** A follower can apply an entry while its disk still holds a deposed leader's entry with the
  same revision. Reading history by revision alone would stream that uncommitted batch.
- **A corrupt read stops the node.** Repair in place would be a second recovery path for a rare event that a restart handles.

## Defects found

| Found by | Defect | Fix |
|---|---|---|
| Review against the consensus contract | The marker was named by the data directory's path. Run from `/a`, copy to `/b`, run there, start `/a` again: the old disk was verified. | Named by cluster and node |
| The same review | Recovery cut off intact groups behind mid-segment damage, which may be the only copy. | The segment is copied aside first |
| Simulation, 1 seed in 200 | With `identity` and `hard-state` both corrupt, the node refused to start forever. | Its files are set aside and it recovers from the others |

`CrashRecoveryTest` (a crash at every disk operation, in three kinds) and the 1,000 seeds of random damage in
`DamageRecoveryTest` passed on their first run.
