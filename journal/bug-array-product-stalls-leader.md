# Small rows with several indexed arrays stalled the consensus thread and caused repeated leader changes.

Found by a model testing scale and limits. Version 0.4.0 has it too.

**Symptom.** 64 threads put a row of 1.4 KB whose three arrays give 474,552 entries in a compound index. Each put was rejected, and there were 5 elections in 30 s.

**Cause.** The cost model charged for index keys only after all of them were built. So a client loop and then the core loop built them before the request
proved expensive. Inserts, updates and deletes of such rows below the commit limit, and etcd writes, also built them on an event loop.

**Fix.** The extractor reports each product to a `ProductListener` before building it, also within a shared array and for the replaced row.
The meter charges 100 ns for each combination and 1 ns for each byte, so a large product is built only on the worker.

The worker still built all keys of a row before it rejected it. On three busy processors, garbage collection then moved the leadership once in each of four runs of 30 s.
So an `IndexKeyList` now holds the products, and builds their keys at the first access. Before that, the commit is rejected if the sizes of the old and new entries
differ by more than its remaining room. The new size alone cannot decide: unchanged entries, duplicates within a shared array and rows that a build has not reached do not count.
In the first scenario a leader now rejects over 6,000 puts in 30 s instead of 18. No commit of another client took over 100 ms in two runs, and there was no election,
though one run without this fix had none either. On 100,000 random rows, the keys and error messages equal those of the previous extractor.

**Cost.** Extracting a row with one entry allocates 170 to 310 bytes more. Two shared arrays of 360 elements allocate 55 MB instead of 30.

**Still open.** The elements of a shared array may overlap, so only the largest product counts toward the early rejection. A row that exceeds the limit through many elements is
still expanded, to at most 131,072 combinations, and so is one that replaces about as many stored entries with others. An accepted row can cost as much. One flood of the first kind caused no election.

**Regression.** 7314406c skipped the check of reserved key prefixes for a single field with several values. A model that checked it found that a stored index then became ready
without such a row. The earlier condition is restored (`IndexKeyExtractorTest.rejectsSuchAKeyWithSeveralValuesOfOneField`).

**Test.** `ArrayProductCostTest`. Its cases that bound the allocation failed without the fixes, and the one with many elements is an expected failure.
