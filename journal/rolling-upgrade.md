# Rolling upgrades

## Problem

Version 0.3.0 extends messages and log entries. A node of 0.2.0 refuses any other protocol version, and closes a connection on
trailing bytes. The upgrade from 0.1.0 had stopped all nodes, although the manual describes a rolling one.

## Options

| Option | Verdict |
|---|---|
| Stop all nodes again | Mirrors refuse reads after 2 s, so every application has an outage. |
| An operator enables the new formats | Allows a downgrade for longer, but fixes would stay off by default. |
| Each connection negotiates its version, and the leader records the upgrade in the membership | Chosen. Memberships already survive checkpoints and truncations, and the entry precedes every entry in a new format. |

A dial offers the current version, and repeats with the previous one after `UNSUPPORTED_VERSION`. `Hello` itself can therefore
never be extended: 0.2.0 would close the connection without that answer.

## What the review changed

- An upgraded node refused new connections of the previous version but kept accepted ones. A 0.2.0 node that was started before
  the upgrade and added after it would have received entries that it cannot decode. Those connections are now closed.
- A 0.2.0 disk has no [lineage](identity.md). It starts with the incarnation that its own log names; otherwise a cold start
  during the upgrade would find every disk superseded.

## Evidence

`UpgradeTest` covers the entry, and `PeerLinksTest` the fallback and the refusals.

Each later extension of a format had been tested alone, so `cli/src/test/compatibility/rolling-upgrade PREVIOUS CURRENT` runs them
together. It needs an installation of 0.2.0, so it is not part of the test suite. Five TLS nodes hold 200,000 rows under two compound
indexes. Two mirrors and a `StoreClient` of 0.2.0 commit about 100 transactions a second, beside etcdctl and both command lines.

Three runs on a shared machine passed, and the product needed no change. The last, at 0bb761ca:

| Step | Result |
|---|---|
| Under a leader of each version: wipe a node of the other, start 0.2.0 mirrors, back up with both versions | All loaded. Each mirror's index matched its rows. |
| Return the leading 0.3.0 node to 0.2.0, reboot it and upgrade it again; later reboot all five | Every node became ready. |
| After the upgrade: start a mirror of each version | 0.3.0 finds every row through the index, and 0.2.0 those without a null field. |
| Open 0.2.0 caches from before and after the index upgrade with 0.3.0 | No snapshot was fetched, and the index had every row. |
| Restore three backups by 0.2.0 and two by 0.3.0, each on one new node | Each had all writes acknowledged up to its revision, and passed `verify`. |
| 16,367 acknowledged writes | All stored with their value and revision. A shared counter had no gap or duplicate. |
| Digests | Equal on the five nodes; no mirror had a mismatch. |

The 0.2.0 writers and etcdctl had 8 errors. In the second run, their 5 errors all fell in the reboot of all nodes.

- The new `put` failed 25 times, 24 of them with `UNSUPPORTED_VERSION`: it is a `StoreClient`, which needs new
  nodes. The changelog had named only applications, and now says to keep the old command until the upgrade completes.
- We expected most chunks to differ between the versions, because compression is now streamed. The first run met none, so the rows got
  less compressible values. The checkpoints then differed by one byte in length, and in the second run only backups met a differing chunk. The driver
  now starts mirrors until one does. A download cannot run out of sources that way, because its manifest is that of one of the nodes.

Not covered: an upgrade at the full rate or size, and a return to 0.2.0 of an application with a new cache.

## From 0.3.0 to 0.4.0

A node accepts one earlier version, so the window moved to client versions 3 and 2, peer versions 4 and 3, and membership formats 4 and 3.
The extensions of 0.3.0 became ordinary fields, and the branches for 0.2.0 programs were deleted.

| Question | Chosen | Rejected |
|---|---|---|
| A disk of 0.2.0 or 0.1.0 | It counts as not upgraded from 0.3.0, and its leader writes the formats of 0.3.0 at once. No 0.2.0 node can connect to that leader. | A version number in the membership, with a branch for each value |
| The flag `clusterUpgraded` in a status | Always true, because 0.3.0 reads it as its own upgrade. A new trailing field has the state, and its absence marks a 0.3.0 node. | Reusing the flag: one 0.3.0 node would report the new upgrade as complete. |
| Null trees and instant fields, whose encodings were designed for 0.2.0 mirrors | They stay, since they are stored data. | |

The driver now also runs a continuous backup of the previous version, which the new one continues. `CompatibilityTest` also starts a mirror
from a cache of each release.

Three runs on a busy, shared machine passed, and the product needed no change. In the last, at 10ef3820, all 16,285 acknowledged writes were stored,
the five backups restored, and the continuous backup had every commit of the shared counter. In the first, each error of the three 0.3.0 applications
fell into one interval, which we take to be the reboot of all nodes; the other runs were not examined for that. Not covered: the full rate or size.

## From 0.4.0 to 0.5.0

Moving the window again would have ended the rolling upgrade from 0.3.0, so a node accepts two earlier versions. A connection has a `WireVersion`,
a dial falls back one version at a time, and the membership's format number says which release every member has run.

## From 0.1.0 to 0.2.0

That upgrade could not be a rolling one. Three nodes with TLS were formatted and filled by 0.1.0, stopped, and started with the new build.

| Check | Result |
|---|---|
| Rows, the index, `verify`, and resolving an id from before the upgrade | Correct |
| A 0.1.0 mirror that ran throughout; a 0.1.0 writer | Both read or committed afterward |
| 0.1.0 on an upgraded data directory | Refused: `unsupported membership format version 2` |
| 0.1.0 `restore` of a new backup | Accepted; that cluster was not started |
| A new mirror against 0.1.0 nodes | **It stays `NOT_READY`.** The nodes log `boolean must be 0 or 1, but is 2`. |

The subscription gained a third mode while the client protocol kept version 1. Raising the version would name that error, but
would also lock out every running 0.1.0 mirror during the upgrade. The changelog therefore says to upgrade the nodes first.

## The warning "peer not authenticated"

One run failed its last check on that warning, just after a node's start. A starting node is slow, so a client's connect timeout can end during the handshake, and the client then sends `close_notify`.
Netty takes the engine's `NOT_HANDSHAKING` for success, and the session has no certificate. If the client has not read `ServerHello` yet, the JDK reports "Unexpected exception" instead.
`MutualTlsTest.handshakeThatTheClientAbandonsLogsNoWarning` gave both messages. The connection was always refused; it now ends as any other closed one does. The script accepts the two messages only from 0.5.0.

## From 0.5.0 to the release of 0.6.0

The driver now also requires that a keyspace, a schema, an expiring index, a replica and a lease are refused while one node runs 0.5.0. After the upgrade it uses all five and a set update,
while two mirrors and a `StoreClient` of 0.5.0 continue. All runs of this table had `--no-faults`, on 4 to 11 saturated cores that other jobs shared.

| Commit | Reads | Transfers | Refused, failed or wrong | Result |
|---|---|---|---|---|
| 753503b3 | 498,687 | 208,543 | 0 | Failed after the load. The driver still expected the library to use a cache that it [now ignores](supported-releases.md#what-an-old-mirrors-cache-omits). |
| bf5475e9, with the AOT cache | Not counted | Not counted | 5 calls of the starting `StoreClient` | Failed with two nodes upgraded: `status` did not name nodes 3 to 5 as outdated. Its output was not kept. That client had reached no node, so we suspect starvation. |
| bf5475e9, on more cores | 258,396 | 153,762 | 0 | Passed. All 13,864 acknowledged rows were stored, and both backups restored. |

In the last run, one of 534 puts of etcdctl failed; its message was not kept. The new `put` failed 25 times with `UNSUPPORTED_VERSION` or `NO_QUORUM`, as it does before the upgrade is complete.
Four more runs, two of them with faults, ended in the set-up, before any node was upgraded: a command of 0.5.0 exceeded its connect or read timeout. The driver now repeats the import.

The steps of the manual were also followed by hand, on five TLS nodes with 30,000 rows, at 9eaee297 and 753503b3:

| Check | Result |
|---|---|
| Four nodes run 0.6.0, lead, compact and apply updates, and then return to 0.5.0 | `verify` passes, and the updates are stored. Updates need only a new leader, because it logs them as puts. |
| 0.5.0 on an upgraded directory | It exits, and changes no file. |
| 0.5.0 restores a backup of 0.6.0 | Refused until the last keyspace, schema, expiring index and lease was gone. It then had the same rows. |
| A continuous backup of 0.5.0 runs while those are created | 0.6.0 restores all of them from it. **0.5.0 restores it without an error,** and cannot represent them. |
| 0.5.0 restores a directory that 0.6.0 has continued | **It restores the last revision that it saved itself,** and prints that revision. A run changes no file of an earlier one, so the old catalog remains. |
| `vouch` of 0.5.0 on new nodes | `UNAVAILABLE`, because the node closes the connection. |
| A mirror returns to 0.5.0 | It ignores the new cache, and loads from the store. |

The manual had no steps for a return, and placed the last chance for one after `status` instead of at the last node's start. Not covered: the full rate or size.
