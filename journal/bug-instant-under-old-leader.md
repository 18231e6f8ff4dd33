# During an upgrade from 0.3.0, a row with a `+0200` instant could be neither changed nor deleted.

Found by a model testing the operator's tools.

**Symptom.** An upgraded leader accepted the row. After leadership returned to a 0.3.0 node, puts, deletes and `verify` failed on it.

**Cause.** 0.4.0 widened the accepted spellings without waiting for the upgrade. The old leader parses the stored row to remove its entries.

**Fix.** While the membership has the format of 0.3.0, the leader checks each written or backfilled row by the rules of 0.3.0 too, and refuses it with
`INVALID_VALUE`. Rows under an index with an instant field are parsed once more during that time.

**Test.** `MixedVersionIndexTest.instantThat030CannotParseWaitsForTheUpgrade`, which failed with the fix disabled.
