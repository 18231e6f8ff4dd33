# Small rows with several indexed arrays stalled the consensus thread and caused repeated leader changes.

Found by a model testing scale and limits. Version 0.4.0 has it too.

**Symptom.** 64 threads put a row of 1.4 KB whose three arrays give 474,552 entries in a compound index. Each put was rejected, and there were 5 elections in 30 s.

**Cause.** The cost model charged for index keys only after all of them were built. So a client loop and then the core loop built them before the request
proved expensive. Inserts, updates and deletes of such rows below the commit limit, and etcd writes, also built them on an event loop.

**Fix.** The extractor reports each product to a `ProductListener` before building it, also within a shared array and for the replaced row.
The meter charges 100 ns for each combination and 1 ns for each byte, so a large product is built only on the worker.

**Still open.** The worker builds all keys of a row before it rejects it. With three nodes and two clients on three busy processors, the leader then had
garbage collection pauses of up to 140 ms, and leadership moved from the slow node once in each of four runs of 30 s. Another client spent at most 0.9 s
in commits of over 100 ms, against 16 s before. One control run, which builds no product, had such a move too. The test has an expected failure for this allocation.
The size of the product alone cannot decide the rejection: unchanged entries, duplicates within a shared array and rows that a build has not reached do not count toward the limit.

**Test.** `ArrayProductCostTest`. Its six cases that bound the allocation before the worker runs failed without the fix.
