# Bounding staleness without synchronized clocks

## Problem

P8 refuses a default read that could be more than 2 s stale, and an idle store must not count as stale. A quiet stream
cannot tell "nothing happened" from "my node is cut off". A mirror that is paused must also refuse on its very first read
after it wakes.

## Options

The rejected ones fell to a counterexample and were not built.

| Option | Counterexample |
|---|---|
| Time since the last frame or heartbeat | A frame that waited 10 s in a socket buffer looks new when it is read. A deposed leader keeps sending heartbeats |
| The leader's timestamp in each frame | Needs synchronized clocks; one wall-clock step makes stale data fresh |
| Leader leases | Depend on the rate of another machine's clock, and on that machine not pausing |
| A watchdog thread that clears a flag | After a pause, a reader can run before the watchdog |
| **Probes timed on the mirror's own clock** | None known |

The mirror notes the local time t, sends a probe, and gets a revision that a quorum confirmed after the probe arrived. Once
it has applied that revision it is current as of t, whatever happened in between. `Confirmation` holds the engine, the
revision and t behind one volatile reference, so a reader cannot combine a new time with an old copy.

Details that each close a hole:

- The reader checks after the callback too, and also when the callback throws: "no such permission" as an exception is an
  answer.
- A newer probe extends a running view only if the view includes that probe's revision. Otherwise a slow callback on a busy
  store would pass on data that is older than 2 s (`MirrorTest.pauseInsideReadIsRefusedButPinnedSnapshotStays`).
- The clock is `CLOCK_BOOTTIME`; `System.nanoTime()` stops during a suspend.
- A probe reply can arrive after the stream has passed its revision, so the mirror keeps the digests of its last 4,096
  batches. A probe confirms only if the digest at its revision matches; one that cannot be compared is dropped.

## Spending the 2 s

These are design values, not measurements.

| Step | Silent follower | Paused leader |
|---|---|---|
| Age of the last confirmed probe (one every 100 ms) | 0.1 s | 0.1 s |
| Probes also go to another node after | 0.2 s | 0.2 s |
| Election | none | up to 1 s |
| The stream is left after | 0.3 s (0.85 s if it only lags) | never |

Any node can answer a probe, so probes are hedged without moving the stream. The stream moves only on evidence that the
cluster is ahead of its source. The first plan moved it after any unanswered probe; during an election that would make
every mirror reconnect, with a TLS handshake each, when the nodes can least afford it. The monitor counts ticks, not time,
so a pause of the mirror's own process blames no node.

## Cost

Ten probes a second for each mirror, and two clock reads for each `read`; `client-operations.md` has the timings.

## Reads during an outage

An outage of the store stopped every read after 2 s, also a listing that an old answer would serve. `readStale` is the path of `read` with another bound, and reports the age of the probe that confirmed its copy.

| Question | Choice | Against the other option |
|---|---|---|
| A setting of the mirror, or a method | A method | One setting would weaken the permission checks of the same process too. |
| A start from the cache during an outage | Refused | The monotonic clock does not survive a reboot, so the age is unknown, and the last process may have seen a later revision (P5). |
| A commit of this process that the copy lacks | Refused | It would break P6 exactly when the process has just revoked something. |
| The store refuses the identity, or has lost a seen commit | Refused until the next confirmation | Testing only the current error would serve again once the store stops. |
| The barrier | Does not wait | It would take `maxAge` whenever one mirror is cut off. |

The simulation and the fault test check each reported age against the commits that any process had received. `StaleReadTest` has the refusals.
