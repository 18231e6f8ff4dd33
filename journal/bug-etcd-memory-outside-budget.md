# Responses of etcd writes, small calls and connections had no bound on a node's memory.

A model that simplified the memory accounting noted it from the code. A small write may return 16 MiB, and its response cannot be refused once it is applied.

| Memory | Bound |
|---|---|
| The response of a write | The leader applies a write only if its response fits what the receiving node has reserved, at first 16 KiB. Otherwise it returns the size; the node reserves that and sends the write again, or refuses it. |
| Open calls | Each is charged 2 KiB. Once the budget is exhausted, a connection keeps only 32 KiB of small calls. |
| Connections | 16,384, as on the native port |
| Watchers of a stream that `RequestMeter` ended | They were never released. The stream now releases them when it closes. |

Cost: a write with a response above 16 KiB is evaluated twice, and takes one more round of replication. Reserving the largest possible response instead
would have limited a connection to about 100 concurrent transactions that can read a row.

Tests: `EtcdMemoryBudgetTest` and `Http2TransportTest`.
