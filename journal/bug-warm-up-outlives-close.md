# The warm-up outlived its mirror after heap exhaustion

Found by a model that tested real processes.

## How it showed

[The driver](drivers/WarmUpAfterExhaustion.java) fills a heap of 128 MiB for 2 s during the warm-up, frees it and closes the mirror. In 2 of 20 JVMs the stub cluster's thread remained.
In one more, `close()` had not returned after 20 s: it joined the warm-up's thread, which waited for its private mirror to load.

## Cause

A warm-up that fails for lack of memory closes its stub cluster at once, which allocates too, and nothing repeated that. This was read from the code.
Why the private mirror's wait did not end is unknown; its event loop had ended.

## Fix

`StubCluster.close` repeats until the heap has room. `LibraryWarmUp.close` waits for at most 15 s, and then logs a warning.
Afterward, all of 32 JVMs closed and had no thread left, so the blocked wait did not recur.

## Test

`WarmUpLoadTest.stubClusterRepeatsACloseThatRunsOutOfMemory`. The limit of the wait has none.
