# 1,000 mirrors

## Problem

T14 asks for 1,000 mirrors at an unchanged transaction p99. This entry lists what grows with the fleet, and what was done about each.

## An idle mirror

`drivers/measure-idle-fleet` at 10a9ea1c, with 1,000 mirrors in one JVM and five nodes on four cores that builds were using too. Only the counts are reliable.

| For each mirror | Amount | Decision |
|---|---|---|
| Connections | 6: one to each voter, and the stream | Kept; see [replicas](replicas.md#connections). |
| Threads | 2, and up to 5 resolver threads for 60 s after dialing | Kept. The watchdog had 5 of 6,817 CPU samples. A shared loop would let one mirror's large batch delay another's probes. |
| Heap, and stacks | 0.3 MB, and 80 KB for each thread | Kept |
| Messages to nodes | 10 probes and 4 delay probes a second | See below |
| CPU | 1.5 ms a second in its process | The profile is flat: ticks 27%, sends 16%, receives 13%. |

## Work that multiplied

| Cause | Change | Gain by itself |
|---|---|---|
| A mirror whose probe was overdue sent a round of delay probes to all followers every 100 ms. While the leader stalls, none is answered, and all come due when commits resume. | No round starts within 1 s of one that nobody has answered. | 4 instead of 8 probes from each mirror in the first 370 ms, and 4 instead of about 40 in a second (`SlowFollowerTest`; the last figure is computed). |
| Each report of a barrier made the core loop scan all permit holders. | Only the report of the slowest holder does. | With 512 holders 71-128 µs instead of 1,259-1,532 for each barrier, and with 250, 40-84 instead of 293-391 (`drivers/java/PermitScan.java`, three alternating runs). |
| `status` printed a line for each mirror. | Above 100, it prints counts and the 20 worst. | |

## Coalescing

A node coalesced every subscriber's batches for 0.33 ms times the number of subscribers, up to 12 ms. With 250 on a node, that is too long for the few
that commit, whose transactions read staler data, and too short for the rest, each of which is woken 80 times a second.
The interval of a subscriber that has committed within 0.5 s now counts only such subscribers. The others' grows to 50 ms. With up to 36 subscribers on a node, no interval is longer than before.
