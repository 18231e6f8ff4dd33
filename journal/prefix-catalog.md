# Where keyspaces and schemas are stored

**Problem.** Keyspaces and schemas are replicated declarations about a prefix. They must change in commit order, and survive checkpoints, snapshots,
backups, a restore to any revision of a continuous backup, and `recover`. Mirrors of 0.5.0 may still be connected, and reject unknown change types and manifest fields.

| Option | Result |
|---|---|
| Rows under a reserved prefix | Rejected: every key is already legal, and scans, counts, exports and etcd would have to hide them. |
| Batch metadata and the checkpoint's attachment | The first plan. Nodes strip the attachment from every manifest that they send to a client, and a backup builds its own from a status request, which is of another revision. The backup, the archive's replay, its truncation of a batch and the restore would each need code. The engine, which needs keyspaces for its digests, would not see them. |
| A part of the engine's `IndexCatalog` | Chosen. Every path that carries indexes carries it, and none of them changed. |

**Encoding.** 0.5.0 ignores any index definition whose id has the null tree's bit, in a batch, in a manifest and in `revert`. Index 0 does not exist, so the id of its null tree
is free. The entries are that definition's cursor, which 0.5.0 stores without parsing. A manifest has one such definition for all entries, because 0.5.0 reads at most 512.

**Limits.**

- Code of 0.5.0 that encodes a manifest again, which is its `backup` and a mirror's cache, drops the entries. Nodes therefore refuse it the checkpoint for a backup while there are any. Nodes of 0.5.0 would drop them too, so changes are refused until the cluster is upgraded.
- The `restore` of 0.5.0 dropped them too, without a message, and at first only an upgrade step said so. A snapshot file with entries now has version 2 in its header, which 0.5.0 refuses.
- With 256 compound indexes and an entry, a manifest has 513 definitions, and a mirror of 0.5.0 refuses it.

**Prepared writes** are computed on a client loop under the catalog of a published view. Comparing two catalogs for each commit would cost time in proportion to their size,
so the leader keeps the revision of the last change instead, and redoes the writes that were prepared before it.
