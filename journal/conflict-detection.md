# Conflict detection

## Problem

P3 rejects a commit if a key, absent key, range or index entry that it read has changed, even if the change was undone.
The check must reach back 60 s at 6,000 transactions a second, which is about 1.1 million changes, on every node so that
it survives a leader change. It runs on the core loop, and a garbage collection there is directly visible in p99.

## Options

Compared by reasoning. Only the last was built.

| Option | Outcome |
|---|---|
| Compare each row's `modRevision` | Misses absent keys, phantoms and create-then-delete |
| A table of hashes with the last revision of each | False conflicts, and no ranges |
| A sorted map from position to revision | About 3 million small objects that live for 60 s, so each is copied by several young collections; a logarithmic insert and removal for every change on every node |
| A byte ring with backward chains | Chosen |

The ring stores each change once (22 bytes plus its position) in 64 KiB arrays. Each record links to the previous
record with its hash and to the previous one in its space. A search walks from the newest and stops at the read
revision, so its cost follows the age of the transaction, not the size of the window. Eviction moves a tail address
and unlinks nothing. A chain's head holds its newest revision, so an unchanged key costs one table read.

An index member is hashed by its first field, which serves equality, leading-field and limited queries. Any other range
makes one pass over its space's changes since the read revision, shared by all such ranges of the request.
That is the weak case: a transaction that is a minute old and read a key range costs a pass over about 800,000 records.

The default of 128 MiB holds about 2.8 million changes of 20-byte keys, which is about 150 s of that load. An unpaced bulk job
shortens it to seconds, and older transactions then get the retryable `REVISION_TOO_OLD`.

## Pending changes

The leader now [records them in the window](flat-commit.md). This was the first design.

The window holds only applied changes, so a term change needs no rollback. Accepted but uncommitted changes are in
overlays that the leader needs anyway for guards and scans. They live for one round trip.

The overlays began as sorted maps, on the guess that they stay small. A profile of a bulk load put 15% of the core loop into filling
and emptying them. Rows are now hashed and members queued, and either is sorted only when a range is queried. These are thread CPU
times of the pipeline without sockets, run side by side on a machine at three times its core count in load, three rounds each:

| Change | Bulk insert without the engine's apply, µs a row | Fleet transaction with apply, µs |
|---|---|---|
| Sorted maps | 4.1, 4.5, 4.8 | 13.6, 14.7, 15.6 |
| Lazy sorting | 2.6, 2.6, 2.7 | 11.5, 12.8, 17.6 |
| Lazy sorting, in a second comparison | | 13.4, 16.3, 17.1 |
| Also stop parsing a replaced value after its last indexed field | | 13.2, 15.4, 15.4 |

Both differences for transactions are within the noise. Before these changes a transaction spent 28% in JSON, 25% in apply, 11% in row reads and 9% in read validation.

After a restart, replaying the log refills the window from the checkpoint on. A worker reads older history into a second
window, which is used only if it ends exactly at the checkpoint.

## Tests

`CommitModelTest` predicts every reply from plain maps of each revision, so a false conflict fails it just as a missed one does.
Its first run failed because the model ranked a unique violation before a failed row guard; the model was corrected.
Three planted faults were each caught within two seeds: counting the read revision itself as a change, using the hash chain for
a range that spans entries, and keeping an applied member change in the pending counts.

The test failed again when retry grants were added: a grant defers later writes, and the model assumes the order of submission.
It now lets each conflict's grant expire before it submits more. Its assertions and seeds are unchanged, and it still catches the three faults.

## Key ranges under overload

The weak case above became the limit of the fault test at 27,000 offered transactions a second, 17% of which read a key prefix.
The pass costs the write rate times the read's age, so a standing queue sustained itself: the leader saved 11,000 to 13,000 a second
and spent 46% of its core loop in that pass.

`PrefixFilter` keeps the newest revision under each `/`-terminated prefix in a hashed table, and the pass runs only if every prefix
that encloses the range may have changed. Recording prefixes of every length would need no separator, but about 25 table writes
for each row on every node. A range inside one segment, such as `devices/a` to `devices/b`, still makes the pass.
