# A client that needed memory canceled other clients' responses that were still being read, and evicted healthy watches.

A model read it from `MemoryBudget`. Tests reproduced both parts.

A response counted as stalled once it was 2 s old, which a large one on a slow link always is. `ReadProgress` now derives the bytes that a stream has sent from
its flow control window, and a response is stalled only if fewer than 16 KiB left in 2 s. Window updates alone would miss a client with a large window.

Watch responses cannot be refused, so they evicted their own streams whenever their share was exceeded, which it always is once others have filled the budget.
They now keep an eighth of it. The total can exceed the budget by that much only while the others hold more than seven eighths.

Tests: `EtcdMemoryBudgetTest.slowlyReadResponseIsNotCanceledForAnotherClient`, and the last case of `FairSharingTest`.
