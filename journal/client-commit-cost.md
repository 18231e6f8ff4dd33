# What a commit costs its client

## Problem

For 120,000 commits a second, each of eight mirrors must commit 15,000 and apply all. Its loop then has 67 µs for each own commit, of which applying the other seven takes about 20.
At 96,000 a second the loop was 65% busy.

A profile of one mirror with 15,000 attempts a second, against the [warm-up's stub](library-warm-up.md) on four contended cores:

| Thread | µs for each attempt | Of which |
|---|---|---|
| Event loop | 42 | 44% `send`, 10% `epoll_wait`, 3% `recv`, 9% building and encoding the request, 13% its reply |
| Caller | 18 | 30% waking the loop, 48% the body |
| Carriers of virtual threads | 13 | Mostly starting and parking |

Each attempt had its own wake-up, packet and completion thread. Without system calls the loop would take 18 µs there, which is the bound for batching.

## Decision

- With 16 commits in flight, the loop collects first attempts every 0.4 ms (`AttemptQueue`). Retries go at once, because they may hold a lock.
- The completions of one turn of the loop start one virtual thread.

`bench fleet --mirrors 8 --read-rate 1000 --records 300000 --warm-up-seconds 16 --seconds 5 --rate 130000` on 32 cores committed 69,000 a second without the first change,
and 75,000 with it: one pair, while the host withheld 109 s, so it shows no more than that the change does no harm.

Not done: encoding on the caller's thread, one timer for all calls of a connection, and fewer futures for each attempt. Each is 2 to 6% of the loop.
