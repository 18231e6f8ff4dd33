# One `readAtLeast` of a revision far above the store's slowed all later ones

A model found it on a partial mirror: the median wait for a new row rose from under 3 ms to over 45 ms, and stayed there.

**Cause.** The mirror sent a `StreamDemand` only for a revision above all earlier ones. The node also kept the highest demands for good, and two of them ended the coalescing of that stream.

**Fix.** The mirror omits only a repetition of its last demand. The node forgets a demand that it could not meet within a second.

**Cost.** Waits that begin out of revision order each send a message.

**Test.** `StreamedOutcomesTest`, which expected a lower demand to be omitted, and `ScopedStreamTest.demandOfARevisionThatNeverArrivesExpires`.
