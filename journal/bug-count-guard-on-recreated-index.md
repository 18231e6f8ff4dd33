# A count guard from a lagging mirror failed with `INDEX_NOT_FOUND` for an index that had been dropped and created again.

A model testing transactions found it, with a relay that delayed a mirror, and in a random load.

**Cause.** The guard carries the id that the index had in the view. The leader rejected a dropped id, whereas it treats a read of one as a conflict.

**Fix.** `ReadValidator` answers a guard on a dropped id with a conflict, so the body resolves the name again. That also covers clients of earlier versions.

**Test.** `CurrentTransactionTest.countGuardAppliesToTheIndexThatReplacedTheOneInTheView`.
