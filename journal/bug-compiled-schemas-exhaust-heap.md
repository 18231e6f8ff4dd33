# Many large schemas exhausted the heap of every node

A model found it on three nodes with heaps of 384 MiB, with schemas of 2 KiB that have 60 patterns of 2,000 atoms each. Every node compiles every schema, so all exited, and again after a restart.

**Cause.** One compilation was limited to 16 MiB, and their sum was not. The catalog's rules, the table of recent results and the preloader's queued tasks all retained compilations.

**Fix.** Only `SchemaCache` retains compilations, up to a sixteenth of the maximum heap. The leader refuses a schema with which all would exceed that, unless it replaces one at least as large.
Stored schemas beyond it are released by the clock algorithm and compiled again at their next use. An event loop compiles only up to 256 KiB, and otherwise passes the write to the worker.

A refusal alone would not help a store that 0.6.0 filled, or a node with a smaller heap. A cache alone would admit schemas that make every write compile.

| Schema, by `drivers/SchemaCosts.java` | Retained by 0.6.0 | Retained now | Estimate |
|---|---|---|---|
| 500 strings with a pattern | 4.9 MB | 1.7 MB | 3.0 MB |
| 20,000 empty subschemas | 5.7 MB | 6.2 MB | 7.7 MB |
| 20,000 objects in constants | 2.9 MB | 2.9 MB | 7.7 MB |
| 60 patterns of 2,000 atoms | 17.7 MB | 3.9 MB | 7.8 MB |
| 2,000 classes with `\p{L}` | 10.2 MB | 12.5 MB | 13.0 MB |

Three nodes of 0.6.0 with heaps of 2 GiB stored 70 schemas of the fourth kind, and were upgraded one by one to heaps of 384 MiB, whose cache holds three of them.
No node exited, and a valid and an invalid put under each schema had the right result. Such a pair took 22 ms before, 56 ms under a new leader during the upgrade, and 21 and 6 ms in two passes after it.

**Cost.** A write under a released schema waits for a compilation on the worker.

**Tests.** `SchemaCacheTest` and `SchemaTest.compiledSchemasAreLimitedToAShareOfTheHeap`.
