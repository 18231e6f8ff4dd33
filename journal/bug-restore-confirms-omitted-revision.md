# Open: after a restore, a barrier or minimum revision confirms a commit that the backup lacks.

A model checking restores found it, also in 0.4.0. After a backup, a revocation and a restore, `wait-propagation` succeeded for the revocation's revision, and `get --at-least` returned the grant.

**Cause.** The restored cluster's revision exceeds all old ones, and nothing records that those after the backup are missing. A process that a vouch had refused follows the restore too.

**Not tried.** The restore could add a skipped range from the backup's revision to its first one, as a vouch does.

**Test.** `RestoreAfterVouchTest.barrierRefusesARevisionThatTheRestoreOmitted`, an expected failure.
