# A revoked identity could still write, read and watch: on calls that it had opened earlier, and through a node that was behind.

A model testing the etcd API found it. A Put whose headers preceded `identity revoke` committed 10 s after it. Watches delivered later commits
for up to a second. A follower that was catching up forwarded the identity's writes, and the leader committed them.

Cause: only the receiving node checked the list, and only when the headers arrived.

| Place | Fix |
|---|---|
| The leader | It checks in the step that accepts an etcd write, a compaction or a native commit, which may have been queued. |
| Order on a node | `RaftDriver` published the list after it had applied the entries of the same drain. It now publishes first, also before a snapshot. |
| etcd calls | They are checked when the request arrives and before each response. `CredentialMonitor` closes the connection. |
| Native requests and streams | They are checked for each request and each batch, because the task that closes the connection may be queued behind them. |
| A restarted node | It serves no stream or snapshot to a client certificate until it has caught up once. |
| A node that lags behind a reachable leader | With TLS, it catches up before a serializable read or a new watch. |
| A mirror that serves peers | It forgot the names on each reconnection, and when only lagging nodes were left. Only the leader's list now removes one. |

Cost: with TLS, a serializable read fails on a node that is over 2 s behind its leader.

Left as documented: a node without a majority cannot know, and still answers serializable reads. Refusing them would end the only reads that work
after a loss of quorum. A lagging node also still streams natively, since refusals would move every mirror off a slow follower. Neither sends
a commit that follows the revocation.

Tests, each seen to fail on 0.4.0: `IdentityRevocationTest` and `ClusterConnectionsTest.keepsARevokedNameUntilTheLeaderOmitsIt`. `RevokedWriterTest` covers
queued native commits. The races of the publication order and of a native stream were read from the code and have no test.
