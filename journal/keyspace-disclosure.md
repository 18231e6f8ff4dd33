# What a certificate with key prefixes learns

## Problem

The first version of [keyspaces](keyspaces.md) documented several disclosures as limits, and one departure from P13. A limit may stay only if it cannot be removed, so each was examined again.
The options were compared by reasoning, and only the chosen ones were built.

## Removed

| It learned | From | Now |
|---|---|---|
| The number of rows before its keyspace | The manifest, and the row ranks in index chunks | A checkpoint has a second copy of each such chunk, with ranks that count from the keyspace. |
| The number of chunks before its own, and their total | Chunk indexes, and two different refusals | Requests name a chunk by an id derived from the history hash, which the certificate never receives. A forbidden chunk gets the answer of a missing one. |
| The id and time of every index drop | A drop has no prefix, so it went to every keyspace | The node remembers the prefix of each index that it has seen since its start. |
| The entries of a dropped wider index for its own rows, and so that index's fields | The same cause | The same. If the node does not know the index, the mirror reloads, and a watcher gets no entry. |
| The name of a wider index | `UNIQUE_VIOLATION`, and `INVALID_VALUE`, which the list had missed | The node that replies removes the name. |

| Question | Rejected | Why |
|---|---|---|
| Ranks | Only local ranks | Mirrors of 0.5.0 load the same checkpoints, and need global ones. |
| | Rewriting a chunk when it is requested | The manifest needs its hash beforehand, and any reader could make a node compress. |
| | A partial mirror derives its indexes from its rows | A building index, or one with entries of 0.2.0, is no function of the rows. |
| Chunk ids | A prefix of the chunk's hash | It has to fit the 31 bits of a request. Resolving a collision would depend on another chunk's content. |
| | A keyspace and an ordinal | The protocol between mirrors would need a second version. |
| Dropped indexes | Storing their prefixes in checkpoints | It adds a format, to save a reload that needs a drop, a checkpoint and a restart during one absence of a mirror. |
| Names | Giving the validator the identity | A forwarded etcd call reaches the leader without key prefixes. |

The costs: a checkpoint and a backup hold the indexes inside keyspaces twice, although no mirror downloads both. Full and partial mirrors share only chunks of rows,
and in a store with keyspaces, mirrors of 0.5.0 share chunks only with each other. A node keeps the prefix of each dropped index until it restarts.

## Typed reads

A full mirror refuses a row that lacks a primitive member if an index reads that member. A partial mirror did not know of a wider index, and returned the row with 0.

| Option | Outcome |
|---|---|
| Assume that every member is indexed | Sound, in ten lines. But adding a `boolean` to a record would fail every read of an older row, even in a store without a wider index. |
| Send the wider index's fields | Exact, but it discloses member names that only other tenants may use. |
| Refuse a keyspace under a wider index | An index over all tenants is a main reason to share a store. |
| Send a *marker* with the id and prefix of the index | Chosen. A read fails with `OUT_OF_SCOPE` if a check consulted the catalog and a marker covers the row. The prefix is a prefix of the keyspace's own. |

Only the creation of the index sends the marker, because the number of its build steps would disclose that of its rows.

## What remains, and why

| It learns | Why that cannot be removed |
|---|---|
| Revisions, and so the number and times of all commits | Each of its rows has a `modRevision`, and guards, `readAtLeast` and barriers compare revisions between clients with different prefixes. Two of its own writes already count the commits between them. |
| The ids of its indexes, and so the number of earlier ones | Requests and digests name an index by this counter, also those of 0.5.0. Each creation is a commit, which it can already count. |
| The author and reason of a commit that changes its rows | That is the audit record of its own data. A writer who must stay unknown commits the other rows separately. |
| That a wider index covers its rows | P13 requires the answer of a full mirror or a refusal, and that answer depends on the index. The only alternative is the first option above. |
| That a value is taken in a wider unique index, and which member a wider index or schema refuses | The write must fail, so the writer can find the value or member by varying its row. |
