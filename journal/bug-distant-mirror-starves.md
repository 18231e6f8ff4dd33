# Open: a mirror 100 to 200 ms away fails many of its transactions on hot keys.

Found by a model measuring degraded mirrors; [slow-lease-holders](slow-lease-holders.md) has those runs.

**Symptom.** 10 to 19% of such a mirror's transactions end with `CONFLICT` under the fleet's skew. None has an effect or a wrong answer.

**Cause.** A read-modify-write over a round trip of D needs a gap of D on its key. The leader makes such gaps rarely, to protect the other mirrors.

**Attempt.** A slow client got a lease regardless of pauses and cooldowns once its remaining timeout was below some multiple of its retry time. The table is from
the workload of the test below: ten keys, each with 47.5 near and 2.5 distant transactions a second, for 30 simulated seconds. Each cell has the distant
commits out of 750, and the p99 of the near transactions.

| Multiple | 100 ms | 200 ms |
|---|---|---|
| None, as released | 311, 19 ms | 213, 112 ms |
| 10 | 746, 177 ms | 702, 731 ms |
| 20 | 748, 173 ms | 746, 992 ms |
| 25 | 749, 188 ms | 750, 1,125 ms |

At 200 ms the distant transactions need half of each key's time, whatever the policy. Giving it to them lets one degraded server stall every other
server's commits on those keys for a second, which is the worse fault. The change was undone.

**Test.** `SlowHolderTest.distantClientCommitsBeforeItsTimeout`, an expected failure.
