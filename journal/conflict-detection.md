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

The window holds only applied changes, so a term change needs no rollback. Accepted but uncommitted changes are in
sorted maps that the leader needs anyway for guards and scans. They live for one round trip.

After a restart, replaying the log refills the window from the checkpoint on. A worker reads older history into a second
window, which is used only if it ends exactly at the checkpoint.

## Tests

`CommitModelTest` predicts every reply from plain maps of each revision, so a false conflict fails it just as a missed one does.
Its first run failed because the model ranked a unique violation before a failed row guard; the model was corrected.
Three planted faults were each caught within two seeds: counting the read revision itself as a change, using the hash chain for
a range that spans entries, and keeping an applied member change in the pending counts.
