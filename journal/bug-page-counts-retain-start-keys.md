# Descending etcd ranges with long start keys exhausted a node's heap.

A model testing the etcd API found it, also in 0.4.0. After 723 requests with start keys of 1 MB, a node with a heap of 768 MiB exited.

**Cause.** `PageCounts` keeps the remaining range of 1,024 pages, and bounded only its end. A descending page keeps the request's start.

**Fix.** Both bounds are truncated to one byte more than the longest key, which selects the same rows.

**Test.** `PageCountsTest`.
