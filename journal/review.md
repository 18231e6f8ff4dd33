# Review by a newcomer

A model that had written none of the code used the product from its documents, and read the paths of one commit and one read.
Command-line defects are in [command-line.md](command-line.md).

## What was run

All of it ran on one heavily loaded machine.

| Check | Result |
|---|---|
| A script on five nodes: kill or pause a majority, wipe a disk, join an old disk to a lagging minority, compact under a paused mirror, resolve after compaction and a restart | No wrong answer. `LocalClusterTest` keeps part of it. |
| The runbook from the unpacked archive, with TLS: deploy, three rolling restarts that replace the authority, replace a disk and a node, reboots with and without `vouch`, restore under a running mirror, etcdctl, metrics | Every step worked. Reboots were simulated by deleting markers; the systemd unit was not run. |
| `install` from a clone in a path with a space, into an empty Maven repository, then the README's code in a new project, and the example servers | Worked |
| `bin/revmirror demo` in a fresh clone with an empty Maven repository, pinned to 2 shared cores | Passed in 2 min 48 s, mostly the build |
| Installing Maven, with the download replaced by a local copy of the archive | Worked |
| Installing a JDK with micromamba | It installs and runs Maven. The build itself used the system's JDK. The download from Adoptium was not tested. |

## Findings

| Finding | Action |
|---|---|
| A documented rule gave a wrong result: a typed update moved unknown members to a different array element | Fixed; see [client-design.md](client-design.md) |
| Twelve broken Javadoc references and tags. The formatter appears to remove imports that only Javadoc uses. | Fixed. `-Prelease` fails on new ones in the public API. |
| Two forwarding `Environment`s, three copies of the build-if-changed script, three recursive deletes | Merged |
| Several unused methods and one setting that nothing set | Removed |
| A client built minutes after its nodes failed every commit with `UNAVAILABLE`, and worked once the nodes were upgraded: the wire format had changed without its version | From the first release on, such a change must raise the protocol version. No test enforces that. |

Two duplicates were kept. The benchmark's TCP proxy wakes at once when unblocked, while the fault test's polls overlapping
one-way partitions. The storage tests have their own scheduler because the simulation's is in a module that depends on the
server.

## Second review: what the fault tests do not cover

Another model that had written none of the code read the paths of indexes, queries, typed updates, roles, import and restore,
and tried its suspicions on an embedded cluster.

| Input | Was | Now |
|---|---|---|
| Remove one grant from a `Set` of records whose class has a member that the stored JSON lacks | **Another grant was removed.** No stored element equalled its round trip, so they were paired by position, although the set had reordered them. | They are paired by the members that the round trip preserves. |
| Update or clear a member that is stored under a `@JsonAlias` | **The old value was read back, or the row no longer decoded.** The alias was kept as an unknown member. | Every merge is decoded and compared with the new value; a difference is `INVALID_VALUE`. This costs two more round trips for a row that needs a merge; we did not time it. |
| `requireModRevision`, then a typed `put` | **Unknown members were lost**, because only a read in the same transaction kept them. | The guard counts as a read for that `put`. |
| `import --from-line` beyond a malformed row | Failed on that row and advised the same command | Earlier rows are not converted. |
| Delete a row that had grown to 180,000 index entries | `COMMIT_TOO_LARGE` | Documented |

The first fix of the pairing still lost unknown members when the stored array had duplicates, which 20,000 random removals from
sets and lists showed. With the final one, those removals gave no wrong value, lost member or refusal.

Wrong guess: Jackson pads cached member names with 0xFF, so we expected a name with that byte to be accepted or rejected depending
on earlier documents, and the row to be unparsable after a restart. Version 2.23 rejected it in both cases, and overlong UTF-8 too.

Also tried without a finding: escaped duplicate names, a byte order mark, oversized numbers and names, a Cartesian product of
4.9 billion entries, increments at odd spacing and at the 64-bit limit, a unique compound multi-valued index, extreme and inverted
bounds, and resuming CSV with line breaks in cells. Roles, the Host check and restore were only read, beside their tests; that added
two limits of key prefixes to [security.md](../docs/security.md#roles).

## Caveats that remain

| Caveat | Why it stays |
|---|---|
| A nested object that is replaced keeps its unknown members, and so does an array element without `id` whose first member is unchanged | JSON has no identity; the same rule is what keeps them on an edit. |
| `vouch` can lose commits and reuse revisions | It is an explicit command for when most disks are gone. |
| After a membership change, `members` must be updated by hand | A list on the disk could not show that the disk is old. The command prints a reminder. |
| A transaction id can end as `OUTCOME_EXPIRED` | It is a refusal, not a guess. |
| etcd's `serializable` reads have no staleness bound | The client asks for that, as in etcd. |
| Without TLS every local user has full access | Only on loopback. |
