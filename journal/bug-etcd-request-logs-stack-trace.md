# An oversized or malformed etcd request logged a stack trace.

A model testing the etcd API found it. If the request was compressed or malformed, the client also got `UNKNOWN`.

**Cause.** gRPC logs the failures of its deframer, and treats an exception of a marshaller as a fault of the application.

**Fix.** `RequestMarshaller` ends the call with `RESOURCE_EXHAUSTED` or `INTERNAL`, and a filter drops the deframer's entry.

**No bug.** The second message of a unary call was suspected to escape the budget. gRPC 1.85.1 parses a unary request only after its end, and cancels the call at a second message, whose bytes are charged until then.

**Tests.** `EtcdRequestParsingTest.unparsableRequestLogsNoStackTrace`, and `EtcdMemoryBudgetTest.secondMessageOfAUnaryCallIsChargedAndNeitherIsApplied`, which passed before.
