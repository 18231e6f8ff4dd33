# A schema change beside a large delete stopped the node

A model testing a real node found it. With 250 schemas, one of which changed repeatedly, a commit that deleted over a quarter of the memory quota made the node exit with a `ViewExpiredException`.

**Cause.** Any publication may expire a view, however short its use. `SchemaPreloader` sampled rows on the core loop without a handler, and an exception there stops the node.
Each caller of `openView` had to know this, and that opening fails once a snapshot has replaced the engine.

**Fix.** The engine offers each kind of read its own method.

| Caller | Method | On expiry |
|---|---|---|
| Needs only the revision, hashes, catalog or sizes | `getPublishedView` | Cannot fail, not even on a closed engine. `StoreService.getCatalog` and the precheck of etcd writes could. |
| Reads a few rows or counts | `readView` | Runs again. The list of keyspaces, and with it the metrics, could fail. `PendingState` gave up if the revision was unchanged, although a publication without a commit can expire a view too. |
| Reads for long, or hands the view on | `openView` | Each remaining caller was read. It repeats its step later, falls back to the core loop, or fails only its request, stream or snapshot. |

**Cost.** Not timed. A catalog read no longer takes a pin, and `PendingState.readState` allocates one lambda.

**Tests.** `SchemaPreloaderTest`, and `readViewRepeatsAReaderWhoseViewExpires` and `publishedViewRetainsNothingAndOutlastsTheEngine` of `ViewLifecycleTest`.
