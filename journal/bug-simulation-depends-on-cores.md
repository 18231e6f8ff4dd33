# A simulation seed's events depended on the number of cores, and seed 4301448 failed on six.

Found by a model auditing 0.4.0 ([audit](audit.md)).

**Causes.** `EngineLoader` took its number of workers from the real machine. And the simulation required a commit from an application most of whose
endpoints had been replaced before it selected a cluster, although its `NO_QUORUM` is the documented result.

**Fix.** The number comes from `Environment`, and is 8 in the simulation. After that error, and only if at most half of its endpoints are members,
the simulation restarts the application with the current members. It must then commit like every other.

`OperationsTest`, which had been deleted for its duration, is restored unchanged, so the test suite again runs an operator's faults.
