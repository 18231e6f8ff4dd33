# The structure of the client

None of the alternatives here was built or timed; each was rejected on the argument given.

## Finding the leader

A paused leader sends no redirect and closes no socket. With one connection, the client would learn of its successor only
after a timeout, and a timeout short enough for T6 (1 s) would also fire under backpressure. So a client keeps an idle
connection to every node, and each node pushes its topology. The cost is five sockets for each client. A mirror opens a
sixth for its stream, so that commit replies never queue behind frames. Followers are chosen by rendezvous hashing, so
mirrors spread again after a rolling restart.

## An interrupted attempt

A resend under the same id is deduplicated, but only its success is final: if the resend is rejected, the first copy may
still be in a socket buffer. Resending would therefore need resolution as a second path anyway. The client always resolves,
which fences the id, and then runs the body again under a new id. That costs one more round trip for each attempt in
flight at a failover, and leaves one flag (`CommitAttempt.mayCommit`) to carry P2 and P9.

The id is handed out by `beforeCommit`, not by a getter in the body. A getter would have to block until a session is open,
and a slow body would hold back the session's watermark.

## One implementation for blocking and asynchronous calls

`TransactionRun` is a state machine over an executor. A blocking call passes an executor that runs tasks on the calling
thread, so the body keeps its thread-locals and a commit costs two thread hand-offs.

## Keeping unknown JSON members

| Option | Problem |
|---|---|
| `@JsonAnySetter` on the application's class | Every nested class needs it, and forgetting it loses data silently |
| Overlay the new document on the stored one | Cannot remove a map entry, and rewrites `1.10` or a 30-digit number through `double` |
| **Three-way merge** of the stored document, its round trip through the class, and the new value | One more decode and encode; the merge is skipped if the round trip equals the stored bytes |

Array elements have no identity, so `ElementMatcher` uses a rule that the manual states. The first rule also matched
by any unique member and by index. Replacing `[{"name":"ann"}]` with `[{"name":"bob"}]` then gave bob the `"admin":true` that
the class did not know. Dropping unmatched members would lose data instead, so an ambiguous update is now refused.
That rule still guessed; [typed-put.md](typed-put.md) replaced it.

## Faults found

| Found by | Fault | Cause |
|---|---|---|
| `QueryModelTest`, seed 5 | A limited index query in a transaction lost a row | The base scan was widened by one for each written row, but a row hides several members of a multi-valued index |
| `TransactionTest` | `attemptCount` was 0 | Never incremented |
| Simulation | `NullPointerException` at close | A queued probe, and later a queued read, used a link that closed after the client had begun closing |
| Fault test, seed 1 | After a client crash and a compaction, 1,332 of 12,196 saved ids gave `OUTCOME_EXPIRED`; 121 had committed | The watermark advanced when the library got the reply, before the application did. An announced id now stays above it until 10 s after its call has ended |
