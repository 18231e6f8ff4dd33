# What the fixes of 0.7.0 cost the main job

0.6.0 (929d9bf1) and e1fb956a, alternated three times on a VM with 32 AMD EPYC cores, each with a trained AOT cache. That commit precedes the pings of etcd connections,
the manifests in parts, the second version of the typed markers, and the incomplete frames outside the heap.

```sh
bin/revmirror bench failover --burst --mirrors 40 --records 500000 --read-rate 15000 --warm-up-seconds 40 --seconds 21
bin/revmirror bench fleet --mirrors 8 --read-rate 1000 --rate 70000,120000 --warm-up-seconds 15 --seconds 10
```

| | 0.6.0 | e1fb956a |
|---|---|---|
| Time that the host withheld from both commands, s | 261; 339; 80 | 344; 247; 9 |
| Burst: failed transactions and refused reads | 0; 0; 0 | 0; 0; 0 |
| Burst: `during_worst_second_p99_ms` | 892; 1,353; 296 | 3,095; 1,369; 417 |
| Burst: p99 of the whole run, ms | 1,492; 1,870; 1,043 | 2,988; 1,880; 1,319 |
| Burst: commits resume after, ms | 115; 148; 88 | 178; 106; 120 |
| p99 at 70,000 a second, ms | 420; 961; 165 | 1,032; 46; 14 |
| Committed of 120,000 a second | 86,922; 87,342; 109,579 | 98,499; 92,421; 97,536 |
| Failed at that rate | 197,510; 228,585; 4,427 | 80,361; 149,946; 77,140 |

No run had a wrong answer. Only the third pair lost under 100 s to the host, so the first two compare nothing. In that pair the burst's p99 is 26% higher and the peak 11% lower,
while the p99 at 70,000 is far lower. One pair neither shows nor excludes a cost of that size. [Thread times](core-loop-profile.md#the-fixes-of-070) later showed none on the core loop.

The rolling upgrade from 0.6.0 (`cli/src/test/compatibility/rolling-upgrade`, with faults, on a loaded machine) passed once at that stage: 200,631 reads without a wrong one, beside wiped nodes,
a downgrade and a reboot of all nodes. The script no longer repeats its import.
