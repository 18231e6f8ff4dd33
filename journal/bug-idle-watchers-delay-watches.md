# Idle etcd watchers and waiting `Lock` calls delayed all other watches by seconds

Models found both: 18,000 watchers of unwritten keys beside 1,000 puts a second delayed events by 8 to 13 s, and 3,000 waiting `Lock` calls beside an import by 4 to 10 s.

**Cause.** Every batch visited every watcher. Every stream and every `Lock` call also had its own subscription, and a `Lock` call decoded each batch.

**Fix.** A `BatchDispatcher` follows the feed once for each loop, and finds the listeners of a batch in an interval tree, `RangeIndex`. A stream that has caught up
drops its subscription and shares the dispatcher's revision; it subscribes again when its client falls behind. A second tree finds the watchers within the stream.
A watcher's revision is now the higher of its own and its group's, and a stream with a pending progress request asks to be called after the next batch.

An index within each stream alone would have passed the original case, but not the same watchers on a stream each.

On four cores, the p99 delay is now 0.01 s beside 18,000 and beside 180,000 idle watchers. Beside the 3,000 `Lock` calls, a lock took up to 0.02 s.

**Cost.** Two tree entries for each watcher, about 150 bytes with their registration. A watcher is still charged 320 bytes and its keys; by the sizes of its objects it now takes about 370.

**Test.** `EtcdIdleClientsTest` counts the bytes that the watch loops allocate for a batch. `RangeIndexTest` compares the tree with a list.
