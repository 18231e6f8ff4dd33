# Compressed etcd requests were charged at their size on the wire, so one connection could exhaust a node's heap.

A model testing the etcd API found it: 1,000 gzip Puts of 1 MB each ended a node with `OutOfMemoryError`.

Cause: `RequestMeter` counted only wire bytes, and admitted every request below 16 KiB of them. It now charges the decompressed size, which gRPC reports while it
parses, and refuses the call before the service sees it. Removing gzip would have broken clients that use it. A message of a watch stream now stays charged
until it has been handled, instead of until it has arrived.

Test: `EtcdMemoryBudgetTest.compressedRequestIsChargedAtItsFullSize`.
