# Commit outcomes

## Problem

P2 requires a final answer for any transaction id, from any process, and P9 requires that a refused write never takes
effect. The state that supports this must be bounded and must cost the common commit almost nothing.

## Sessions

A commit carries its id, so its outcome needs no extra log record. A session's watermark is logged once it has advanced by 32,
not with each commit: the 13 or so bytes would otherwise go to every mirror with every commit. The leader works on its own
copy of the session table, which runs ahead of the replicated one, so a duplicate or a resolution is decided by one lookup
whether the original is pending or committed.

Session ids are random. A counter would reissue ids after a restore from backup. The table holds 65,536 sessions. Beyond
that the least recently active one expires early, and its ids resolve from history or as `OUTCOME_EXPIRED`. Refusing new
sessions instead would let a script that runs the command line in a loop lock everyone out for a day.

## Replies that depend on pending state

| Option | Outcome |
|---|---|
| Wait for the pending revision, then confirm leadership by ReadIndex | No sync, but a second mechanism, and the rejection is not final: a delayed duplicate can pass the guard later |
| Put a fence into the next batch and reply when it commits | Chosen. One mechanism gives the wait, the proof of leadership and finality |

A failed guard therefore costs about 13 log bytes, and a sync if the store is otherwise idle. A conflict costs neither, because
it is final by itself. Its reply waits until the conflicting revision has committed, which the client would have to wait for anyway.

A success that changes nothing has no revision to be found under. The session records it as an outcome, and remembers the highest
such sequence: once the watermark has passed, an id at or below it that is absent from history is `OUTCOME_EXPIRED`, not "not committed".

## Expiry

Wall-clock timestamps would expire every session after a forward step of the leader's clock. Each batch instead carries a cluster clock, the sum of the monotonic
time that leaders have measured. It loses the time between leaders, so outcomes are kept for at least 24 hours. Expiry is an explicit log record.
The tests' runtime throws if the write path reads the wall clock.

## Known cost

Resolving an acknowledged id scans the retained history between the session's first and last commit. Ids with an unknown outcome never take that path.
