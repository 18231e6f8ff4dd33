# The simulation hung once the steps of bulk jobs ran on a worker pool of the client.

A model fixing the client library found it in a thread dump of `SimulationTest`, which had made no progress for 20 minutes.

**Cause.** A simulated pool runs its tasks on the scheduler's thread. The body of a `StoreClient`'s bulk commit waits for a reply, which only that thread could deliver. Real pools are not affected.

**Fix.** The simulated pool of bulk jobs runs each task on an `ApplicationThread`. It therefore does not model that pool's limit on threads.

**Test.** `SimulationTest.keepsEveryGuaranteeOnFixedSeeds`.
