# A flipped bit that the checkpoint covered cost the rest of the log

**Found by** a model that tested real processes. A sole voter had one flipped bit in a commit before its checkpoint. It counted as damaged, and after `recover` 40 of its 60 rows were gone.

**Cause.** After an invalid group, the log could resume only at the start of a segment that the checkpoint covered. If the checkpoint lay in the damaged segment, no such start followed.

**Fix.** The log resumes at any valid group that starts at or before the checkpoint, also in the last segment. A group's header checksum covers its segment and offset, so the search finds only groups that were written there.
It skips the body of an invalid group whose header is intact. The damaged bytes stay in the file until the segment is deleted, and each start skips them again.

**Cost.** None for an intact log.

**Test.** `DamageRecoveryTest.corruptionOfAnyGroupThatTheCheckpointCoversLosesNoEntry` corrupts every 37th covered byte in turn, appends, and starts again.
