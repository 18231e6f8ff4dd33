# The revocation barrier

## Problem

After revoking a permission, an operator could only sleep for 2 s. The barrier should take round trips when all is well, and never
return early. [docs/architecture.md](../docs/architecture.md#why-the-revocation-barrier-is-safe) has the safety argument. The hard part is to know who may have
answered a probe.

## Options

The rejected ones were decided by argument, without a trial.

| Question | Option | Verdict |
|---|---|---|
| Which nodes must confirm? | All members, with rules for uptime and recent removals | Misses a former host that shares a member's id. A node that is down for a day costs 2 s all day. |
| | The processes that recently requested a read index, by nonce | Chosen. Needs no message between nodes, and covers 0.2.0 followers. A new leader knows nothing about the first 2 s. |
| Who collects? | The leader | One more hop, and new peer messages. |
| | The caller, which is connected to every node | Chosen. A caller that cannot reach a working node always waits 2 s. |
| What does a mirror confirm? | The applied revision in its next probe | Takes up to 100 ms and is not stable: a reloaded copy can be confirmed by the late answer to an older probe. So 0.2.0 mirrors are waited for. |
| | A floor, raised at once | Reads would block until the batch arrives. |
| | A floor, raised once the revision is applied | Chosen. |
| How does a former source reach a mirror? | Keep the stream's connection open for 2 s | Needs an unsubscribe message, and fails after a reset. |
| | A holder id on every connection | Chosen. |

While unused, it costs one task on the core loop for each probe, one set insertion for each read index request, and one message for
each connection of a mirror. Its minimum is two round trips after the acknowledgement, while a batch reaches mirrors at about the
same time as the acknowledgement. Less would need mirrors to acknowledge batches unasked.

## Mistakes

- The first draft sent floor requests to 0.2.0 mirrors, which cannot decode them. With that fixed, a barrier beside a 0.2.0
  `shell --mirror` took 2.14 s.
- The fault test's scenario first blocked only the mirror's input. Its probes then renewed the permit, and the planted short permit passed.
- The scenario for closed connections first left some open, and its planted fault passed too.

## Planted faults

Apply `system-tests/src/test/planted-faults/revocation-barrier.patch`, and run `PLANTED_FAULT=NAME bin/simulate --seeds 60`.
The counts are from the first version; later changes alter what each seed does.

| Name | Fault | Failed seeds | Also caught by |
|---|---|---|---|
| `previous-term` | Issuers of earlier leaders are ignored | 5 | not run |
| `majority-only` | A majority of the issuers suffices | 7 | not run |
| `short-permit` | Nodes expire permits after 0.55 s | 6 | `PromiseTest`: 548 violations in 12,980 checks |
| `disconnected` | A permit ends with the mirror's last connection | 0 | `RevocationBarrierTest` |

Without them, 150 seeds with 2,661 barriers passed. So did `bin/fault-test --faults 30 --rate 400 --seed 3 --mirrors 3 --operations`,
with 290 barriers and 98,464 checks of P10.

## On separate machines

At 0d4eb6a2:

| Mirrors | Barrier p99 (ms) | Propagation p99 (ms) | Note |
|---|---|---|---|
| 60 | 41 | 25 | |
| 300 | 69 | 57 | The leader changed and the hot keys saturated, so the transaction p99 was 3 s |

With `--suspend-mirror` and 60 mirrors, at 507a9bd5, the slowest barrier took 1,913 ms, and none failed.
