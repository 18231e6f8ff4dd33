# A commit that timed out behind the same client's slow upload closed their connection, so the upload never finished.

Found by a model testing slow links. Version 0.4.0 fails in this scenario too.

**Symptom.** At 400 kbit/s, a commit of 900 KB needs 19 s and has a timeout of 60 s. Beside small commits with the default timeout, it restarted every 13 s and ended with `OUTCOME_UNKNOWN`.

**Cause.** Upload progress restarted a call's reply timeout only up to that call's own deadline, although the bytes in transit were an earlier call's. A reply timeout closes the connection.

**Fix.** Progress also counts while an earlier unanswered call is within its deadline. The queued commit still fails at its timeout, and the leader refuses it on arrival.
The large commit is now saved after 19 s. Without progress nothing changes: a connection that dropped all packets during the upload was closed after 3.7 s, against 4.7 s before.

**Cost.** Expired requests stay in the send buffer for as long as the earlier upload lasts. If one of them is itself slow to upload, the connection is closed up to 8 s after the last reply.

**Tests.** `QueuedCallTimeoutTest`, `SlowTransferTest.commitThatTimesOutBehindAnUploadNeitherRestartsItNorTakesEffect`.
