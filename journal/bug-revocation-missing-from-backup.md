# A continuous backup could hold a commit but lack the identity revocation before it.

A model testing the operator's tools stopped the backup 30 ms after a revocation and a put. The restore had the row and reinstated the identity.
The node pushes the list at once, but the stream passed it on only with its next probe, up to 250 ms later.

The stream now passes the list before each batch, and at each probe reply that matches its position. Passing each push at once would be wrong:
a node that is behind pushes an old list when the connection opens, and so does a node of another history.

Test: `ContinuousBackupTest.savedCommitImpliesTheRevocationsBeforeIt`.
