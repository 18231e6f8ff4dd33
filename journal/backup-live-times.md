# `--time` uses only the commits that the backup received live

## Problem

A commit's time is its leader's wall clock, which can be wrong. Models testing the operator's tools made `--time` select a wrong state in three ways:

| Wrong clock | Result | Cause |
|---|---|---|
| The leader's, 20 s behind while the backup was stopped for 35 s | A later state | The backup accepted any time within its outage. |
| The same, corrected before the backup resumed | A later state | The first fix compared every member's clock on arrival, which says nothing about the past. |
| Only the backup's, by an hour | A deleted grant after the backup's end, or a state after a gap | The times of snapshots and of the end came from the local clock alone. |

## Options

| Option | Verdict |
|---|---|
| Accept a late commit if all members' clocks agree on arrival, as 0.5.0 did | It kept `--time` for outages, but every observation in the second case equals one with right clocks. A silent member also delayed the backup by 2 s. |
| Accept a commit whose time is within 2 s of its arrival | A clock that is ahead by the length of the outage makes an old commit look current. |
| Also require that the store lacked the commit at most 2 s before its arrival | Chosen. The backup's probes show that on its monotonic clock, so the commit's true time is known without trusting the leader. |

The comparison with every member, and the chain of verified predecessors across runs, are deleted. The cost is a refusal for times from the last commit before
an outage of the backup to the first live one after it. `history` still prints the recorded times, from which an operator can pick a revision.

The comparison with the leader's clock stays for the times that no commit confirms: those of snapshots, and the end of an idle store's backup. Accepting any member's clock there failed
when the backup and one follower were wrong alike. The monotonic clock continues the last agreement across a step of the local clock.

Clocks that are all wrong alike cannot be detected. Segments of 0.4.0 and 0.5.0 do not record which of their accepted commits were late.

## Attempts to break it

A model exported 31 times around kills, a pause of the backup, leader restarts and a gap from `compact`, with right clocks. Each gave the right state or was refused.
With a kill every 5 s, 8 of 10 random times were refused.

## Tests

`ArchiveFilesTest.commitThatArrivedLateIdentifiesNoRevision` and its neighbors, and `BackupClockSourceTest`.
