# Concurrent etcd transactions with many operations exhausted a node's heap.

A model checking the etcd fixes found it: about 1,250 waiting transactions of 4,000 gets, charged 37 MB, filled a heap of 768 MiB. 0.4.0 has it too.

Cause: `RequestMeter` charged the encoded size, and the parsed request retains about 20 times that. Unknown protobuf fields expand likewise.

Each operation and comparison is now charged 512 bytes before the service gets the request, and `RequestMarshaller` discards unknown fields while it parses.
Cost: one connection can have about 60 transactions of 4,096 operations in flight; more get `too many requests`.

A model testing the etcd API then exhausted a heap of 512 MiB with eight concurrent transactions of 1.6 million comparisons: the charge and the limit of 4,096
applied only after parsing. `ElementCounter` now counts the elements of all repeated fields in the encoded request, and a refused request is not parsed.
More than 16,384 elements, watch filters included, are an `INVALID_ARGUMENT`, and so is nesting beyond the parser's limit, which was an `UNKNOWN`.

Tests: `EtcdRequestParsingTest`, `EtcdMemoryBudgetTest.transactionIsChargedForItsOperations` and `unknownFieldsAreDiscarded`.
