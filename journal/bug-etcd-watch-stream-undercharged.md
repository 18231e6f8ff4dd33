# etcd watch streams retained about 380 MiB under the budget of 256 MiB.

A model testing the etcd API found it with 115,000 streams of one watcher each. 0.4.0 has it too.

Cause: a stream was charged 2 KiB like a unary call, plus 320 bytes for its watcher, and retains 3.5 KB.

`RequestMeter` now charges a stream 4 KiB. Cost: a node admits about 60,000 such streams instead of 115,000.

The live heap falls from 440 MB to 245 MB. Refused streams had [a bug of their own](bug-etcd-ended-stream-retained.md).

Test: `EtcdMemoryBudgetTest.watchStreamsAreChargedWhatTheyRetain`.
