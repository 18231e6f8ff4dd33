# Change types for deletes that find no row

Three kinds of change alter no row: the delete of an absent key, the end of a prefix deletion, and an etcd deletion. Versions 0.4.0 and 0.5.0
encoded them as the removal of an entry from index 0, so that older mirrors would apply them as no change. The cursor told them apart by
which fields were empty, and the builder hid an empty range in front of one. Frames for each keyspace will have to route changes by type.

| Option | Result |
|---|---|
| Write types 6 to 8 once every node is upgraded | Rejected. Nothing records the clients' versions, and one delete of an absent key stops a 0.5.0 mirror; see below. |
| Translate the batch for each 0.5.0 subscriber | Impossible. The history hash covers the encoded changes, and a mirror checks it against the bytes and against the store's probes. |
| Move the three into the batch's metadata, which the hash does not cover | Rejected. `truncateTo` drops the metadata, and a 0.5.0 `revert` would no longer see a revocation. |
| Write types 6 to 8 only in clusters that 0.6.0 has formatted | Rejected: two writers, and a new cluster that refuses deployed clients. |
| Decode types 6 to 8 now, and keep the old encoding in one class | Chosen. The release that refuses 0.5.0 clients deletes the three write methods of `RemovalEncoding`. Its decoder stays for stored logs. |

Without decoders in this release, the next one would face the same obstacle with 0.6.0 mirrors.

## The first option, tried

`patches/write-change-type-6.patch` makes the leader write type 6. `drivers/count-reads-beside-absent-deletes` ran three nodes and one mirror,
with ten pairs of a delete of an absent key and a fresh read. One run each, on a loaded machine:

| Nodes | Mirror | Reads | Duration |
|---|---|---|---|
| 0.5.0 | 0.5.0 | 10 answered | 4.3 s |
| Patched | This decoder | 10 answered | 3.4 s |
| Patched | 0.5.0 | 10 refused with `STALE` | 31.6 s |

The guess was that the old mirror would reload a snapshot and so pass the batch. It did not: it failed on that batch 604 times
with "unknown ChangeType ordinal", and never served again during the run.
