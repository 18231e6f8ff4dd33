# `format` accepted the id of a restored cluster, which could then start empty.

A model reading the code suspected it. On three processes of 0.4.0, with one node restored and two formatted, the cluster elected a formatted node, served no rows
and accepted commits from revision 2; the restored node was gone from `status`. With one formatted node, that node exited with `DIGEST_MISMATCH`.

**Cause.** Both logs start at index 1 and term 1, so either can win.

**Fix.** `format` refuses a version 7 UUID, which is what `restore` generates.

**Test.** `AdminCommandsTest.restoresABackupToANewCluster`.
