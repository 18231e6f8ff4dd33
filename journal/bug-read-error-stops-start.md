# Open: a read error in a checkpoint, log segment or state file stops every start of the node.

A model testing the nodes' storage suspected it from the code. With `EIO` injected by `strace`, the node exited with `STORAGE_FAILURE`,
although it recovers from wrong bytes in the same files.

f5b30dd5 treated a failed read as damage, set the file aside and recovered from the others. A model that checked it made the error transient: a single node then never
recovered, and with two of three nodes affected, the advised vouch lost all 100 saved rows although the files were intact. That is worse than an exit, so it was undone.

Setting a file aside only after a leader has offered its data was assessed from the code, and not built. To hear a leader, the node must run without the file:

- It then reports a damaged disk and a shorter log. If a transient error hits a majority, no leader appears, and a vouch elects one without the commits in those files.
  That leader's offer would discard the intact files, which is the loss of the first attempt.
- It persists terms and votes before any offer, which replaces an unreadable `hard-state`, and recovery shortens the log before the node opens a connection.

A safe version needs a new mode of starting that writes nothing, takes no part in elections or a vouch, and rereads the file. That is no small change, and it would save only the
operator's step of [emptying the directory](../docs/operations.md#replace-a-disk). The exit loses no data.

Test: `DamageRecoveryTest.nodeWithAnUnreadableLogStarts`, an expected failure.
