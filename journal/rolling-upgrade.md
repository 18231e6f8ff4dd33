# The rolling upgrade from 0.2.0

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

`cli/src/test/compatibility/rolling-upgrade PREVIOUS CURRENT` runs five real nodes while a 0.2.0 mirror writes to an indexed
table. With both versions running, it wipes a node of each version under a leader of the other, and reboots all nodes. All 401
writes of the first run were saved and found through the index by a 0.2.0 client, and the five digests were equal. It needs a
build of 0.2.0, so it is not part of the test suite.
