# A continuous backup that started during an outage exited after 10 s.

A model read this from the code, and a test reproduced it. The start asked the leader for the cluster's id. If the cluster is unavailable, a
directory that has a snapshot now supplies the id, and the backup retries as in any other outage. A first run still fails, which reveals wrong endpoints.

Test: `ContinuousBackupTest.backupThatStartsDuringAnOutageContinuesAfterIt`.
