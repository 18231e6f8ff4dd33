# Consumers that miss rows

## Problem

Two consumers of changes could miss rows with no error, in 0.5.0:

- A `watch` whose reader stalled inside a commit of 5,000 rows was ended by SIGTERM after part of it. Every line had the commit's revision, so the reader
  resumed with `--after` that revision and never saw the rest.
- A listener that was added after the mirror had loaded got no `onReload`, while one added before did. The same program built a complete or an empty
  derived set, depending on a race with the load.

In both, the consumer could not tell from what it received whether it had everything up to a revision.

## Options

| Option | Verdict |
|---|---|
| `watch` finishes its commit before it exits | A stalled reader would block the exit, and SIGKILL or a crash of the reader cuts the commit anyway. |
| One line for each commit | Breaks every reader, and a line could have megabytes. |
| A separate line after each commit | Readers that expect a `key` in each line break. Used for text output, behind `--commits`, where a further column would be ambiguous with the value. |
| `"last_in_commit": true` on the last change | Chosen. It is the last change under the prefix, so `watch` looks ahead by one matching change. |
| Applications read the table after `addListener` | That read races with `onCommit` on another thread. |
| `addListener` reads the revision and queues `onReload` itself | The loop publishes a revision before it passes on the batch, so the caller's thread could announce a revision and then deliver its commit. |
| The loop queues the first `onReload` | Chosen. |

## Decision

The first `onReload` is queued by whichever comes first on the loop: the end of a load, a tick at which the mirror is ready, or a batch. Before a batch it has that batch's
base revision, so each commit made after `addListener` returns still gets its `onCommit`. A stale mirror waits, because the listener's read would throw.

Tests: `WatchCommandTest.marksTheLastChangeOfEachCommitUnderThePrefix`, `ListenerDispatcherTest`, `MirrorTest.disconnectedMirrorRefusesReadsThenReloads`, and the simulation's `CompleteNotifications`.

## Attempts to break it

A model ran 70 s of transactions and prefix deletions on three nodes, and restarted the leader every few seconds. A consumer resumed `watch` 25 times after limits, SIGINT, SIGTERM and SIGKILL,
14 of them inside a commit, and its 72,122 changes gave the store's rows. So did each of 170 listeners, added at random to six loading and loaded mirrors.
