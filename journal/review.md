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
| Installing a JDK with micromamba | It installs and runs Maven. It did not trust the certificate of this machine's package proxy, so the build used the system's JDK. The download from Adoptium was not tested. |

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

## Caveats that remain

| Caveat | Why it stays |
|---|---|
| A nested object that is replaced keeps its unknown members, and so does an array element without `id` whose first member is unchanged | JSON has no identity; the same rule is what keeps them on an edit. |
| `vouch` can lose commits and reuse revisions | It is an explicit command for when most disks are gone. |
| After a membership change, `members` must be updated by hand | A list on the disk could not show that the disk is old. The command prints a reminder. |
| A transaction id can end as `OUTCOME_EXPIRED` | It is a refusal, not a guess. |
| etcd's `serializable` reads have no staleness bound | The client asks for that, as in etcd. |
| Without TLS every local user has full access | Only on loopback. |
