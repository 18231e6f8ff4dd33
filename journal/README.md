# Design journal

Each entry has a problem, the options tried, their numbers and the decision. Entries describe the code when they were written;
[docs/](../docs/architecture.md) describes it today. P1 to P11 are the [guarantees](../docs/guarantees.md), and T1 to T12
the performance targets, which are [under Measurements](#measurements).

## Consensus and nodes

- [consensus](consensus.md): Write our own Raft core, because no library tried both runs in a simulator and keeps an old disk from voting.
- [rejoin-rule](rejoin-rule.md): A restarted node votes only if a memory-backed marker vouches for its disk, or once it has been admitted again.
- [identity](identity.md): Disks remember their incarnations, and elections count nodes that may have become voters, which fences former hosts.
- [init](init.md): The lowest node forms a cluster by a two-phase commit, so the command holds no state and only a disk that predates the cluster is formatted.
- [kubernetes](kubernetes.md): The chart runs `init` as an ordinary job, keeps the marker in the pod, and is tested on a real control plane with pods as processes.
- [replicas](replicas.md): A replica is a member that elections disregard once its addition has committed; clients choose it by network distance and room.
- [recover](recover.md): `recover` continues the most current log under a new cluster id, and renumbers the rows of its unconfirmed tail once.
- [recovery-audit](recovery-audit.md): An independent test of `recover`, epochs and copies on real processes: its finds, and what held.
- [peer-acknowledgements](peer-acknowledgements.md): Voters announce their syncs to all followers, which saves one of a commit's five network trips.
- [failover](failover.md): Every node warms up the leader's code at its start; the election timeout stays.
- [slow-leader](slow-leader.md): Nodes share their round trips, and leadership moves to a clearly faster node unless the leader is merely busy.
- [node](node.md): An exception on the core loop stops the node, readiness is a recent linearizable read, and operators request a target state.
- [rolling-upgrade](rolling-upgrade.md): Each connection negotiates its version, and new log formats start once the membership records the upgrade.
- [supported-releases](supported-releases.md): Messages take a wire version, nodes speak to one earlier release, and the data of every release opens.
- [version-0.7.0](version-0.7.0.md): One version step gates all fixes that the nodes must agree on.
- [revoked-identities](revoked-identities.md): With TLS, nodes and mirrors send rows only within 2 s of a majority's confirmation, which a revocation waits out.

## Storage

- [log](log.md): Append checksummed groups to prewritten segments, so that recovery can tell a torn write from damage.
- [change-types](change-types.md): Deletes that find no row get their own change types, which are decoded now and written once no 0.5.0 mirror is served.
- [schema-validation](schema-validation.md): A JSON Schema library inside a counted budget, and the check of existing rows on published views.
- [schema-rule-upgrade](schema-rule-upgrade.md): A schema of 0.6.0 keeps its rules until the upgrade completes, and its rows are then checked again.
- [expiry](expiry.md): The leader deletes the due rows of an index by the time that a majority's clocks have shown.
- [leases](leases.md): A lease is attached to a row version in a table beside the engine, its changes are commits, and only the leader has timers.
- [prefix-catalog](prefix-catalog.md): Keyspaces and schemas live in the engine's catalog, encoded as an index definition that 0.5.0 ignores.
- [checkpoints](checkpoints.md): Pace checkpoints, sync them in small steps, and space them by the data and the log rate; downloads retain the history that follows them.
- [large-stores](large-stores.md): Bounds on held history grow with the data, and every long operation was timed at 50 million rows.
- [snapshot-format](snapshot-format.md): Use independent zstd chunks that load in parallel, and store each index member as its row's rank.
- [background-priority](background-priority.md): Threads that write or load chunks yield often, instead of running at a lower priority.
- [quotas](quotas.md): Each node reports its memory and disk limits, and the leader refuses growing writes before they are exhausted.
- [free-disk-space](free-disk-space.md): On an almost full disk, a commit must fit and leave a reserve in proportion to its size.
- [revert-review](revert-review.md): A delete that finds no row is a write; a revert lists its rows and applies a reviewed plan.
- [revert-needs-review](revert-needs-review.md): The store cannot know which change grants, so a revert restores only the rows of a plan or named keys.
- [history](history.md): Batches carry each commit's origin; history and revert work from a continuous backup.
- [backup-faults](backup-faults.md): A backup trusts no single wall clock, outlasts lost files and a full disk, and records the revoked identities.
- [backup-run-ids](backup-run-ids.md): Each run of a backup has its own file names, and a directory with two backups is refused.
- [backup-live-times](backup-live-times.md): `--time` uses only the times of commits that the backup received live.

## Engine and indexes

- [engine-layout](engine-layout.md): Keep row versions off the heap behind one hash table, with path-copying trees of row ids.
- [engine-speed](engine-speed.md): Cache misses bound the engine, so prefetch to overlap them.
- [apply-cost](apply-cost.md): Prefetch across batches, search trees in lockstep, and publish about every 8 KiB.
- [batch-editor](batch-editor.md): Make tree edits in groups, with splits and merges last.
- [memory-compaction](memory-compaction.md): Evacuate sparse regions on the writer's thread, and shrink the hash and id tables.
- [page-faults](page-faults.md): Another thread populates memory just ahead of the allocator.
- [index-ownership](index-ownership.md): The leader derives index entries from replicated definitions, and replicas only apply them.
- [index-nulls](index-nulls.md): Entries with a null field go into a second tree, pointers lead through arrays, and stored indexes are upgraded online.
- [cheaper-apply](cheaper-apply.md): Where an applied row's time goes, shared separators, and what bounds the gain.
- [critical-bits](critical-bits.md): A leaf search reads one row key instead of seven.

## Transactions

- [conflict-detection](conflict-detection.md): Validate reads against a byte ring of recent changes with backward chains.
- [large-reads](large-reads.md): A `find` sends its range instead of every key, and the leader records the writes within index entries.
- [commit-outcomes](commit-outcomes.md): Replicated sessions and fences give each transaction id a final outcome.
- [abandoned-commits](abandoned-commits.md): Imports, bulk writers and commands validate their written keys, so that a delayed commit cannot overwrite a later change.
- [current-transactions](current-transactions.md): A body that writes nothing is confirmed against a fresh revision, and requests carry a deadline on the leader's clock.
- [transactions-without-majority](transactions-without-majority.md): The reads of a `StoreClient` transaction fail once the majority is lost, so that it is no queued write.
- [hot-entries](hot-entries.md): The leader grants retries in order and defers other writes, instead of leaving clients to back off.
- [slow-lease-holders](slow-lease-holders.md): Slow mirrors get few retry leases, which protects the healthy ones.

## Write path

- [write-path-latency](write-path-latency.md): The p99 is the queueing delay of hot keys, so a retry's turn covers all of its entries.
- [latency-breakdown](latency-breakdown.md): Space batches evenly and poll on the core loop.
- [tracing](tracing.md): Nodes keep recent timestamps, which a mirror fetches after its transaction; a three-trip commit would gain too little.
- [packets](packets.md): Small messages share a batch's packet, each subscriber has its own coalescing, and a busy consensus thread polls.
- [wake-ups](wake-ups.md): A mirror completes its commit from the stream, so the leader can batch its replies.
- [core-loop](core-loop.md): Prepare writes on client loops and apply batches on a worker, which frees the leader's core loop.
- [commit-cost](commit-cost.md): Scan JSON without Jackson where possible, reuse buffers, and keep batches short-lived.
- [first-bulk-job](first-bulk-job.md): Warm up with keys and values of every length; the bound on a bulk job and on an import.
- [flat-commit](flat-commit.md): Record commits in the conflict window on acceptance, and validate hashes and bytes that the client loops prepare.
- [peak-rate](peak-rate.md): The leader's core loop and the mirrors' loops bound the peak; a second thread for decisions was measured and not kept.
- [updates-at-the-leader](updates-at-the-leader.md): Turn patches and set updates into puts on the leader, and compare JSON by value.
- [value-compression](value-compression.md): Code the values of a mirror with learned symbol tables, and keep them coded in its cache directory.
- [one-commit-decision](one-commit-decision.md): One `Committer` decides every write, and transactions and requests have explicit states.
- [garbage-collector](garbage-collector.md): Nodes use G1 without pretouching.
- [synchronized-stalls](synchronized-stalls.md): Replicas stagger their periodic work; compiler options in nodes and a warm-up in mirrors did not pay.
- [aot-cache](aot-cache.md): Nodes start with an AOT cache that a real cluster trains; its name has a checksum of the jars, because the JVM does not check them.
- [library-warm-up](library-warm-up.md): The library runs its commit path against a stub, and the build limits inlining; a thorough warm-up made the burst worse.
- [client-commit-cost](client-commit-cost.md): A busy client's commits share wake-ups and packets; system calls were over half of its loop.
- [jit-warm-up](jit-warm-up.md): Repeated inlining and compile thresholds make warm-up slow; only the application can set the options that help.
- [transport](transport.md): Put threads, time and message-level connections behind `Environment`, with Netty in production.
- [stream-compression](stream-compression.md): Compress each batch once for a client loop, and only if its copies are large in total.
- [core-loop-profile](core-loop-profile.md): Where the leader's core loop spends its time, and what stands in the way.
- [unpublished-batches](unpublished-batches.md): Writes are prepared on the committed batches that the engine has not published.
- [lock-queue-cost](lock-queue-cost.md): The end of a retry lock does not pass over its queue.
- [peer-socket-loop](peer-socket-loop.md): A saturated leader moves its peer sockets to a loop of their own.

## Overload and bulk jobs

- [client-window](client-window.md): Transactions wait before their body for a window, whose fixed total the leader divides among its busy clients.
- [saturated-machines](saturated-machines.md): A burst waits in the kernel's run queues, and hot keys multiply that. Short time slices and less polling did not help.
- [burst-admission](burst-admission.md): A trace of the collapsing burst. Clients size their windows by latency, and nothing is refused before a call has waited in vain.
- [lock-order](lock-order.md): In a model, shared retry locks gain at most 3% and a work-conserving order 7%, so neither is built.
- [background-rate](background-rate.md): One rate paces bulk traffic by the delay that it adds to ordinary commits.
- [flow-control](flow-control.md): Schedule requests by counted cost, and evaluate expensive ones off the consensus thread.
- [heavy-clients](heavy-clients.md): Validate large read sets off the consensus thread, and let clients send fewer commits to an overloaded leader.
- [overload](overload.md): Granted retries overtake the queue, and a lasting backlog is refused. Flow control replaced the mechanism.
- [bulk-pacing](bulk-pacing.md): Bulk jobs follow the mirrors' lag, within one window of bytes. Flow control replaced the mechanism.
- [bulk-throughput](bulk-throughput.md): Extract index keys off the core loop and keep more commits in flight; rarer checkpoints gain nothing.
- [admission-by-backlog](admission-by-backlog.md): A client with a backlog shares the leader's total only with others that have one. Seven designs on separate machines, and fewer packets, which gained nothing.
- [job-stalls](job-stalls.md): What delays transactions during an import, a build or an expiry wave. Step sizes and the pacer's rule do not.
- [burst-costs](burst-costs.md): Fewer wake-ups do not shorten the burst. The load generator and the new leader compile in it.

## Mirrors and reads

- [staleness](staleness.md): Bound staleness with quorum probes that are timed on the mirror's own clock.
- [revocation-barrier](revocation-barrier.md): The leader lists the processes that may have answered a probe, and mirrors confirm by raising their revision floor.
- [read-guarantees](read-guarantees.md): Refuse unvalidated reads in a transaction, stale direct reads and foreign cursors; a failed listener gets `onReload`.
- [consumers-miss-rows](consumers-miss-rows.md): `watch` marks the last change of each commit, and the first call of a listener is always `onReload`.
- [slow-followers](slow-followers.md): A mirror both leaves a slow source and fetches overdue batches from a second node.
- [delay-measurement](delay-measurement.md): One window of percentiles serves source choice, leader placement and snapshot pacing; rules without a gain are deleted.
- [reload-storm](reload-storm.md): Followers refer loading mirrors to earlier ones, so that a fleet costs the store about one snapshot.
- [snapshot-congestion-control](snapshot-congestion-control.md): Snapshots take the bandwidth that commits leave, judged by the delay of pings above their noise.
- [keyspaces](keyspaces.md): A node derives a keyspace's stream from each batch and its snapshot from the checkpoint, and masks the history hash.
- [keyspace-disclosure](keyspace-disclosure.md): A certificate with key prefixes no longer learns the size of other data or anything of other indexes; what it still learns concerns its own rows or is a revision.
- [partial-mirrors](partial-mirrors.md): One wrapper refuses every read outside the keyspaces; a new JVM and wake-ups, not the data, bound its start and CPU use.
- [mirror-cache](mirror-cache.md): Keep periodic snapshots and a log of batches, so that the cache survives a crash.
- [client-operations](client-operations.md): Keep both clock reads of a `read`, and request a direct scan's next page early.
- [wide-fleet](wide-fleet.md): A partial mirror's cost is its wake-ups, and probes and moves need budgets; 1,000 mirrors met T14 on 32 cores in one phase, after 80 s of load.
- [fleet-reads](fleet-reads.md): Copy only the value and descend once for short lookups; memory latency allows little more.
- [read-path](read-path.md): Overlap the cache misses of several keys with `getAll` and `prefetch`, and allocate less.
- [record-decoder](record-decoder.md): Decode common records with our own decoder, which leaves everything doubtful to Jackson.
- [lagging-mirrors](lagging-mirrors.md): Why mirrors fall behind a fast stream. Merged frames helped on a narrow link, overloaded nodes with many mirrors, and were removed.

## Client library

- [change-feed](change-feed.md): Previous rows come from the nodes' row history or a backup, not from the log, and a position names its epoch.
- [one-subscription](one-subscription.md): Mirrors, backups, reverts and watches stream through one class, over the client's connections.
- [tools-module](tools-module.md): The admin client, backups and reverts are a second jar with the same packages.
- [client-design](client-design.md): Connect to every node, resolve an interrupted attempt instead of resending it, and run one state machine for all calls.
- [client-identity](client-identity.md): Trust the cluster of most endpoints, and a new leader only once it has the revisions that the process has seen.
- [one-history](one-history.md): Identify a history by its leaders' random epochs, and refuse a store that contradicts what the process has received.
- [host-addresses](host-addresses.md): Reach nodes at new addresses past the JVM's name cache, and at new endpoints without bypassing a proxy.
- [client-hosts](client-hosts.md): After an error such as an exhausted heap, replace threads and sockets but keep an intact copy.
- [client-boundary](client-boundary.md): The API package reaches its implementation through a service provider, which removes a package cycle.
- [client-packaging](client-packaging.md): Publish jars with relocated dependencies, built in separate modules.
- [typed-encodings](typed-encodings.md): Scan each row that the mapper decodes for guessed encodings; those that the application allows fail only under an index.
- [typed-round-trip](typed-round-trip.md): Accept a closed set of classes, and compare each put with its decoded row, field by field.
- [typed-put](typed-put.md): A put merges only into a row that the transaction has read or guarded, and refuses to guess an object's identity.
- [implied-members](implied-members.md): Always store the members that the mapper omits, and mark them so that set updates match with or without them.
- [typed-put-cost](typed-put-cost.md): The read-back of a put shows whether a member was omitted, so there is no second encoding.

## Interfaces and operations

- [etcd-api](etcd-api.md): Serve a subset of etcd's API, with `Txn` as a procedure in the leader's pipeline.
- [etcd-watches](etcd-watches.md): A restarted node answers only once it has caught up, and watch streams share their bytes within a total bound.
- [etcd-ranges](etcd-ranges.md): The rows of a large `Range` are encoded in native memory, so the collector does not copy them.
- [etcd-call-limit](etcd-call-limit.md): Refuse calls beyond the limit of a connection, because a client that queues a write sends it with an outdated timeout.
- [etcd-tools](etcd-tools.md): Serve health checks, a watch at a compaction and larger range deletions, which the tools of etcd expect.
- [command-line](command-line.md): A dynamic class archive shortens each command's start.
- [import-export](import-export.md): Declare types, resume by line number, and refuse ambiguous input.
- [import-guesses](import-guesses.md): Refuse a second possible header, a repeated key and a key field that is the whole header; key templates are injective.
- [operator-status](operator-status.md): Report silent mirrors as unresponsive, and count a node as caught up only once it has applied the log.
- [certificate-rotation](certificate-rotation.md): Poll the certificate files for changes, and keep revoked names in the membership.
- [hardened-hosts](hardened-hosts.md): Ship native libraries unpacked, answer probes without a certificate, and size the heap by the container.

## Tests and reviews

- [simulation](simulation.md): Run the production server and client, blocking calls included, on one seeded thread.
- [audit](audit.md): Record what clients send and receive under faults, and check that record against each promise with separate code.
- [unresolved-index-drop](unresolved-index-drop.md): An audit must resolve every undecided id, or its model misses the drop of an index.
- [audit-rate](audit-rate.md): The fault test reports the rate that it saves, which exposed the cost of validating key ranges.
- [compression-and-feed-audit](compression-and-feed-audit.md): An independent test of compressed mirrors, the change feed, leases, bulk guards and `init` on real processes: one outage, and what held.
- [audit-of-0.6.0](audit-of-0.6.0.md): The promises of 0.6.0 with their checks, the planted faults that those catch and miss, and the final runs.
- [damaged-input](damaged-input.md): The new decoders under damaged and oversized input: a schema is limited by its estimated heap, and keeps one error.
- [long-pause-and-second-checks](long-pause-and-second-checks.md): Mirrors paused for ten minutes, late fixes under other inputs, and a review of loosened tests.
- [revocation-check](revocation-check.md): The documented revocation withstood a second model's attempts; shorter ones can still be undone.
- [planted-faults](planted-faults.md): Plant faults in the product to show that the checks fail, and add a fault type where they do not.
- [test-duration](test-duration.md): Run command-line and benchmark tests without the optimizing compiler, but not the fault tests.
- [caveats](caveats.md): Fix each documented caveat that hid a defect; sessions are bound to a role and its key prefixes.
- [dependency-review](dependency-review.md): Check assumptions about the JDK, Netty and the kernel against their sources and contracts.
- [review](review.md): Use the product from its documents alone; a change of the wire format must raise the protocol version.
- [manual](manual.md): Users' pages say what to do, the archive ships what they link to, and tests check every link.
- [simplification](simplification.md): What was removed to make the product smaller, and what was tried and kept.
- [churn-test-without-compaction](churn-test-without-compaction.md): A replaced test of the allocator had become weaker, and runs without compaction instead.

## Measurements

- [time-at-full-size](time-at-full-size.md): Each phase of the main job on separate machines, beside its limit. Slow transactions wait for retry locks and windows, not for hardware.
- [sizing](sizing.md): What each process uses at 20 million rows, the times of leases, guards and expiry there, and the bound of each missed target.
- [speed-against-0.5.0](speed-against-0.5.0.md): The burst fails no transaction, and the peak rate is 1.7 times that of 0.5.0.
- [targets](targets.md): Judge each release against the targets for one job, and publish the misses.
- [benchmark-method](benchmark-method.md): Run direct writers in their own process, cap the hottest key, and check answers against a model after each phase.
- [benchmark-harness](benchmark-harness.md): One harness measures both versions with default JVM options, and reports its own CPU time.
- [baseline](baseline.md): Compare later versions with the first commit that ran end to end.
- [etcd-comparison](etcd-comparison.md): Run etcd under the same workload and checks, with a mirror and index keys of its own.
- [cost-of-0.6.0](cost-of-0.6.0.md): Time the fixes and the restructuring of 0.6.0 together against 0.5.0.
- [cost-of-0.7.0](cost-of-0.7.0.md): The burst and the peak rate before and after the fixes of 0.7.0.
- [cost-of-0.5.0](cost-of-0.5.0.md): Time the fixes of 0.5.0 together against 0.4.0.
- [speed-against-0.6.0](speed-against-0.6.0.md): The burst, the peak rate and a bulk job on 32 cores, alternated with 0.6.0.

## Bugs

- [bug-abandoned-unlock-releases-next-acquisition](bug-abandoned-unlock-releases-next-acquisition.md): An abandoned etcd `Unlock` released the next acquisition of its lock.
- [bug-aborted-scan-conflicts-beyond-limit](bug-aborted-scan-conflicts-beyond-limit.md): A limited scan that ended with an exception conflicted with rows beyond its limit.
- [bug-aborted-scan-leaks-view](bug-aborted-scan-leaks-view.md): A `StoreClient` scan that ended with an exception leaked its view, until the node refused every read of that client.
- [bug-absent-delete-refused-at-disk-quota](bug-absent-delete-refused-at-disk-quota.md): At the disk quota without headroom, a delete that found no row was refused
- [bug-absent-majority-elects-leader](bug-absent-majority-elects-leader.md): Absent nodes that are a majority can elect a leader of the old cluster after a `recover`. Open.
- [bug-absent-nodes-of-earlier-recovery](bug-absent-nodes-of-earlier-recovery.md): Absent nodes of an earlier recovery served its rows.
- [bug-absent-nodes-of-previous-release](bug-absent-nodes-of-previous-release.md): Absent nodes of 0.6.0 kept serving after a recovery.
- [bug-admin-calls-sent-once](bug-admin-calls-sent-once.md): `vouch` and `verify` failed when a connection closed, and a repeated `member replace` failed after it had taken effect.
- [bug-allowances-without-prefix-share](bug-allowances-without-prefix-share.md): One prefix could take two allowances of a full store, and so block a revocation.
- [bug-array-product-stalls-leader](bug-array-product-stalls-leader.md): Small rows with several indexed arrays stalled the consensus thread and caused repeated leader changes.
- [bug-async-transaction-yields](bug-async-transaction-yields.md): `transactAsync` on a mirror blocked its caller for up to a second while the event loop was starved.
- [bug-background-jobs-skip-disk-guards](bug-background-jobs-skip-disk-guards.md): The leader's own jobs filled a disk, or stopped without a trace.
- [bug-backup-exit-code](bug-backup-exit-code.md): `backup --continuous` exited with 143 after SIGTERM, whether or not its last revision could be restored.
- [bug-backup-file-with-outdated-revocations](bug-backup-file-with-outdated-revocations.md): `backup FILE` could pair a snapshot with an older list of revoked identities.
- [bug-backup-fills-its-disk](bug-backup-fills-its-disk.md): A continuous backup that filled its disk within one snapshot interval could free no space.
- [bug-backup-of-lost-history](bug-backup-of-lost-history.md): After a `vouch` that lost commits, `revert` undid a revocation and a continuous backup continued the lost history.
- [bug-backup-retains-class-loader](bug-backup-retains-class-loader.md): A closed `ContinuousBackup` kept the application's class loader from being collected.
- [bug-backup-start-during-outage](bug-backup-start-during-outage.md): A continuous backup that started during an outage exited after 10 s.
- [bug-batch-without-commits-stops-leader](bug-batch-without-commits-stops-leader.md): Bursts of rejected commits on an otherwise idle cluster stopped one leader after another.
- [bug-before-commit-holds-window](bug-before-commit-holds-window.md): `beforeCommit` actions that wrote through the same client stalled it.
- [bug-blocked-before-commit-stops-client](bug-blocked-before-commit-stops-client.md): One blocked `beforeCommit` action ended all writes of its client.
- [bug-body-ignores-own-index-change](bug-body-ignores-own-index-change.md): A transaction body still queried an index that it had dropped, and did not see one that it had created.
- [bug-budget-cancels-healthy-calls](bug-budget-cancels-healthy-calls.md): A client that needed memory canceled other clients' responses that were still being read, and evicted healthy watches.
- [bug-budgets-exceed-heap](bug-budgets-exceed-heap.md): Legal puts of 1 MiB stopped a majority of small nodes.
- [bug-build-at-quota-blocks-repair](bug-build-at-quota-blocks-repair.md): At a quota, a waiting index build kept another index from being repaired.
- [bug-bulk-close-hangs-after-error](bug-bulk-close-hangs-after-error.md): After an `OutOfMemoryError`, `BulkWriter.close()` could wait forever.
- [bug-bulk-delete-blocks-revocation](bug-bulk-delete-blocks-revocation.md): A bulk delete at the disk quota made the first step of a revocation fail
- [bug-bulk-deletes-fill-disk-at-quota](bug-bulk-deletes-fill-disk-at-quota.md): Bulk deletes at the disk quota filled the file system, and a majority exited
- [bug-bulk-job-on-own-executor](bug-bulk-job-on-own-executor.md): `deletePrefix` and `BulkWriter` timed out when they were called on the last free thread of the client's executor.
- [bug-bulk-saved-count-after-error](bug-bulk-saved-count-after-error.md): After an `OutOfMemoryError`, `BulkWriter.getSavedCount()` counted past an unsaved write, so a resumed job lost rows.
- [bug-bulk-unique-order](bug-bulk-unique-order.md): Under a unique index, a later commit of an import overtook an earlier one, so the bad row was saved and a good one blamed.
- [bug-busy-row-does-not-expire](bug-busy-row-does-not-expire.md): A due row stayed readable for as long as it was written.
- [bug-busy-threads-starve-mirror](bug-busy-threads-starve-mirror.md): Open: application threads that never read can leave a mirror too little processor time, and it then refuses every read.
- [bug-cache-load-counted-as-no-progress](bug-cache-load-counted-as-no-progress.md): `connect()` failed on every start if loading the cache directory took longer than `connectTimeout`.
- [bug-cache-lock-after-stalled-disk](bug-cache-lock-after-stalled-disk.md): After a disk stall, a mirror released the lock of its cache directory while it still wrote there, or never.
- [bug-cache-of-lost-history](bug-cache-of-lost-history.md): Not reproduced: a mirror might serve or keep a cache whose commits a vouch has lost.
- [bug-canceled-lock-call-aborts-its-retry](bug-canceled-lock-call-aborts-its-retry.md): A canceled lock call aborted its repetition.
- [bug-changed-client-certificate](bug-changed-client-certificate.md): A running client could not commit after its certificate got other rights, and ignored a new certificate with the same name and expiry.
- [bug-chart-java-options-break-commands](bug-chart-java-options-break-commands.md): The chart's `javaOptions` broke every command in a pod, and a numeric namespace broke its manifests.
- [bug-chart-stops-second-pod](bug-chart-stops-second-pod.md): A rollout, a drain or a rollback stopped a second pod before the first was reachable again.
- [bug-checker-version-after-delete](bug-checker-version-after-delete.md): Not reproduced: a checker of recorded histories reported wrong row versions in every run.
- [bug-checkpoint-directory-sync-leak](bug-checkpoint-directory-sync-leak.md): A failed directory sync after a checkpoint's rename left a file that no retention deleted
- [bug-checks-through-removed-node](bug-checks-through-removed-node.md): `ready` and `verify` succeeded while a voter was down, if their endpoint was a removed node.
- [bug-client-adopts-outdated-members](bug-client-adopts-outdated-members.md): Running clients adopted the outdated members of a node that was catching up, and lost the cluster.
- [bug-client-keeps-silent-connections](bug-client-keeps-silent-connections.md): Clients never replaced a silent connection, and stayed down long after the cluster was reachable.
- [bug-close-waits-for-stalled-cache-disk](bug-close-waits-for-stalled-cache-disk.md): `Mirror.close()`, and a failing `connect()`, never returned while the disk of the cache directory was stalled.
- [bug-close-while-dialing-leaks](bug-close-while-dialing-leaks.md): Closing a client that was still connecting leaked direct memory.
- [bug-closed-instead-of-timeout](bug-closed-instead-of-timeout.md): A transaction's future could fail with `CLOSED` on an open client when it was cancelled or timed out.
- [bug-compaction-confirmed-before-applied](bug-compaction-confirmed-before-applied.md): A follower could confirm an etcd `Compact` and then still start a watcher below it, which fits the one failure of `EtcdDifferentialTest`.
- [bug-compiled-schemas-exhaust-heap](bug-compiled-schemas-exhaust-heap.md): Many large schemas exhausted the heap of every node.
- [bug-compressed-etcd-requests](bug-compressed-etcd-requests.md): Compressed etcd requests were charged at their size on the wire, so one connection could exhaust a node's heap.
- [bug-computing-listeners-delay-others](bug-computing-listeners-delay-others.md): Change listeners that computed on every processor delayed the other listeners and made asynchronous calls time out.
- [bug-count-guard-on-recreated-index](bug-count-guard-on-recreated-index.md): A count guard from a lagging mirror failed with `INDEX_NOT_FOUND` for an index that had been dropped and created again.
- [bug-covered-damage-discards-log](bug-covered-damage-discards-log.md): A flipped bit that the checkpoint covered cost the rest of the log.
- [bug-created-index-shares-prefix](bug-created-index-shares-prefix.md): `Transaction.createIndex` kept the caller's key prefix array.
- [bug-csv-line-number-too-high](bug-csv-line-number-too-high.md): A CSV import printed a resume line that was too high, and the resumed import skipped a row.
- [bug-cursor-unused-bits](bug-cursor-unused-bits.md): A cursor with a modified last character was accepted.
- [bug-custom-type-id-refuses-row](bug-custom-type-id-refuses-row.md): A member's own type id resolver made a marked row unreadable.
- [bug-deleted-cache-directory](bug-deleted-cache-directory.md): A running mirror never created its deleted cache directory again, so its next start downloaded a snapshot.
- [bug-demo-signal](bug-demo-signal.md): Ctrl-C on `demo` without `--json` printed `UNAVAILABLE` instead of `CLOSED`.
- [bug-demo-signal-during-format](bug-demo-signal-during-format.md): A signal while `demo` formatted its nodes left its temporary directory.
- [bug-distant-etcd-client](bug-distant-etcd-client.md): An etcd client could not write if its round trip exceeded 1 s or half its timeout, and hung if it had no deadline.
- [bug-distant-mirror-starves](bug-distant-mirror-starves.md): Open: a mirror 100 to 200 ms away fails many of its transactions on hot keys.
- [bug-divergent-node-exit-code](bug-divergent-node-exit-code.md): A node whose checkpoint belonged to another history exited with `INVALID_REQUEST` instead of `DIGEST_MISMATCH`.
- [bug-download-beside-checkpoint-fills-disk](bug-download-beside-checkpoint-fills-disk.md): At the disk quota, a follower that downloaded a snapshot while it wrote a checkpoint filled its file system
- [bug-download-starves-at-disk-quota](bug-download-starves-at-disk-quota.md): At the disk quota, a download that was slower than one checkpoint never finished
- [bug-download-stays-with-hanging-disk](bug-download-stays-with-hanging-disk.md): A snapshot download never left a follower whose disk hung.
- [bug-downloading-replica-blocks-compact](bug-downloading-replica-blocks-compact.md): `compact` waited for a replica that was downloading a snapshot.
- [bug-embedded-cluster-port-race](bug-embedded-cluster-port-race.md): `EmbeddedCluster` could lose a node's port to another socket, which failed tests now and then.
- [bug-empty-array-hides-row](bug-empty-array-hides-row.md): An index that starts with a key segment omitted rows whose shared array is empty.
- [bug-empty-flush-revision](bug-empty-flush-revision.md): `BulkWriter.flush()` without writes returned 0, which `waitForPropagation` rejects.
- [bug-empty-range-ignores-index-drop](bug-empty-range-ignores-index-drop.md): A query with contradictory bounds did not conflict with the drop of its index.
- [bug-empty-store-stays-at-quota](bug-empty-store-stays-at-quota.md): A store without any commit stayed at its disk quota.
- [bug-empty-subject-counts-as-store](bug-empty-subject-counts-as-store.md): A certificate with an empty subject counted as the store, so `revert` undid its revocations and it could not be revoked.
- [bug-ended-view-answers](bug-ended-view-answers.md): An ended view answered `listIndexes()` and `getRevision()`.
- [bug-etcd-compact-audit-address](bug-etcd-compact-audit-address.md): The audit line of an etcd `Compact` had no address.
- [bug-etcd-compaction-responses](bug-etcd-compaction-responses.md): Unlike etcd, the etcd API refused a first `Compact(0)` and put a revision in the header of a compacted watch.
- [bug-etcd-ended-stream-retained](bug-etcd-ended-stream-retained.md): An etcd stream that the node had refused or ended retained 1.6 KB outside the budget until its client closed it.
- [bug-etcd-memory-outside-budget](bug-etcd-memory-outside-budget.md): Responses of etcd writes, small calls and connections had no bound on a node's memory.
- [bug-etcd-parsed-requests](bug-etcd-parsed-requests.md): Concurrent etcd transactions with many operations exhausted a node's heap.
- [bug-etcd-request-logs-stack-trace](bug-etcd-request-logs-stack-trace.md): An oversized or malformed etcd request logged a stack trace.
- [bug-etcd-watch-stream-undercharged](bug-etcd-watch-stream-undercharged.md): etcd watch streams retained about 380 MiB under the budget of 256 MiB.
- [bug-evaluation-defect-stops-leaders](bug-evaluation-defect-stops-leaders.md): An unexpected exception in the evaluation of a commit stopped each leader in turn.
- [bug-example-merges-encoded-names](bug-example-merges-encoded-names.md): The example server gave one subject's permission to another.
- [bug-executor-deadlocks-client](bug-executor-deadlocks-client.md): A bounded, blocking or direct executor deadlocked the client, so futures never timed out and `close()` hung.
- [bug-expired-leader-certificate](bug-expired-leader-certificate.md): A leader with an expired certificate stayed leader, so no new client could write although a majority had valid certificates.
- [bug-expired-view-stops-node](bug-expired-view-stops-node.md): A schema change beside a large delete stopped the node.
- [bug-expiry-keeps-damaged-snapshot](bug-expiry-keeps-damaged-snapshot.md): A continuous backup expired its last good snapshot, kept a damaged one and reported no loss.
- [bug-expiry-outruns-feed](bug-expiry-outruns-feed.md): Rows that expired together ended a running feed with `COMPACTED`.
- [bug-failed-export-ends-within-a-row](bug-failed-export-ends-within-a-row.md): An export to standard output whose node died ended with invalid JSON.
- [bug-failed-index-loses-instant-type](bug-failed-index-loses-instant-type.md): A failed index was listed with strings instead of its instant fields.
- [bug-failed-schema-blocks-declaration](bug-failed-schema-blocks-declaration.md): After a failed change of a schema, applications could not declare the one in force.
- [bug-flight-recording-after-signal](bug-flight-recording-after-signal.md): A flight recording of `-XX:StartFlightRecording` was empty after SIGTERM.
- [bug-floor-after-failed-wait](bug-floor-after-failed-wait.md): Not reproduced: a saved commit might skip the revision floor and keep its window slot if the wait for its mirror failed.
- [bug-for-each-collects-rows](bug-for-each-collects-rows.md): After a write in the same transaction, `forEach` collected all rows on the heap.
- [bug-foreign-half-of-endpoints](bug-foreign-half-of-endpoints.md): A client used a foreign cluster if half of its endpoints were foreign and the others were down.
- [bug-format-with-restored-id](bug-format-with-restored-id.md): `format` accepted the id of a restored cluster, which could then start empty.
- [bug-former-hosts-supersede-current-disks](bug-former-hosts-supersede-current-disks.md): Running former hosts made intact current disks count as damaged, and the cluster then had no leader.
- [bug-free-space-estimates-accumulate](bug-free-space-estimates-accumulate.md): Deletes were refused on an almost full disk that had room for them.
- [bug-full-disk-after-restart](bug-full-disk-after-restart.md): Nodes that exited with a full disk stayed full after a restart
- [bug-full-replica-downloads-forever](bug-full-replica-downloads-forever.md): A node whose disk could not hold a snapshot downloaded it again without end.
- [bug-full-session-table-blocks-resolution](bug-full-session-table-blocks-resolution.md): An id without an outcome could not be resolved while the session table or its session was full.
- [bug-future-revision-suppresses-demands](bug-future-revision-suppresses-demands.md): One `readAtLeast` of a revision far above the store's slowed all later ones.
- [bug-get-changes-shares-arrays](bug-get-changes-shares-arrays.md): Repeated calls of `CommitEvent.getChanges` returned the same byte arrays.
- [bug-guard-on-revision-zero](bug-guard-on-revision-zero.md): `requireModRevision(key, 0)` passes for an absent row, which is intended.
- [bug-health-checks-ignore-stalled-disk](bug-health-checks-ignore-stalled-disk.md): `safe-to-stop` and `ready` counted a follower whose disk synced nothing, and the approved stop ended all commits.
- [bug-held-history-counts-against-quota](bug-held-history-counts-against-quota.md): History that a slow reader held counted against the disk quota, so writes were refused early
- [bug-held-log-exceeds-disk-bound](bug-held-log-exceeds-disk-bound.md): A data directory exceeded its documented bound for seconds while a slow reader held the log.
- [bug-id-before-empty-commit-expires](bug-id-before-empty-commit-expires.md): An acknowledged id resolved to `OUTCOME_EXPIRED` although the history was whole, if it or a later commit of its session had changed nothing.
- [bug-idle-connections-fail-liveness-probe](bug-idle-connections-fail-liveness-probe.md): 256 idle connections without a certificate failed the liveness probe.
- [bug-idle-etcd-streams-refuse-writes](bug-idle-etcd-streams-refuse-writes.md): Idle etcd watch streams filled the memory budget, and every etcd write then failed.
- [bug-idle-session-outcome-expires](bug-idle-session-outcome-expires.md): The id of a client that had been idle for about a day resolved as `OUTCOME_EXPIRED` at once.
- [bug-idle-watchers-delay-watches](bug-idle-watchers-delay-watches.md): Idle etcd watchers and waiting `Lock` calls delayed all other watches by seconds.
- [bug-implied-markers](bug-implied-markers.md): Markers of implied members were lost or wrong.
- [bug-import-byte-order-mark-as-text](bug-import-byte-order-mark-as-text.md): `import --encoding windows-1252` stored a UTF-8 byte order mark in the first member's name.
- [bug-import-names-under-hidden-index](bug-import-names-under-hidden-index.md): An import with a prefix-limited certificate skipped the check of similar names.
- [bug-import-saves-malformed-csv-rows](bug-import-saves-malformed-csv-rows.md): An import saved a ragged first CSV row with shifted cells, and a repeated header with a byte order mark as a row.
- [bug-import-shifted-cells](bug-import-shifted-cells.md): A CSV import saved shifted cells if every row had an unquoted delimiter, or the header ended with one.
- [bug-import-signal-blames-row](bug-import-signal-blames-row.md): SIGINT during a CSV import reported a valid row as `INVALID_REQUEST`.
- [bug-import-stops-before-invalid-byte](bug-import-stops-before-invalid-byte.md): An import stopped at a valid row, up to thousands of lines before an invalid byte.
- [bug-increment-conflicts-through-index-query](bug-increment-conflicts-through-index-query.md): An increment conflicted if its body later queried any index over that row.
- [bug-index-build-starves](bug-index-build-starves.md): Not reproduced: an index build takes over 90 s on saturated CPUs.
- [bug-index-ids-reach-flags](bug-index-ids-reach-flags.md): Index ids could reach the bits of their flags.
- [bug-index-misses-omitted-member](bug-index-misses-omitted-member.md): A ready index missed a saved row whose member the mapper omits.
- [bug-index-wait-exceeds-timeout](bug-index-wait-exceeds-timeout.md): Without a majority, `waitForIndex` with a timeout of 100 ms took the read timeout of 3 s.
- [bug-inserts-use-quota-headroom](bug-inserts-use-quota-headroom.md): Inserts that also deleted an absent key used up the headroom, and a revocation was then refused
- [bug-intermediate-expiry](bug-intermediate-expiry.md): Connections and resumed TLS sessions outlived an expired intermediate certificate.
- [bug-interrupted-piped-import](bug-interrupted-piped-import.md): An interrupted piped import reported success and saved its truncated last cell.
- [bug-interrupted-restore-leaves-snapshot](bug-interrupted-restore-leaves-snapshot.md): An interrupted `restore DIR` left its snapshot in the temporary directory.
- [bug-isolated-node-serves-revoked-node](bug-isolated-node-serves-revoked-node.md): A node that has missed the revocation of a `node` certificate sends it checkpoints and log entries. Open.
- [bug-killed-import-writes-after-deletion](bug-killed-import-writes-after-deletion.md): A killed import wrote grants after their prefix deletion and its barrier had succeeded.
- [bug-killed-restore](bug-killed-restore.md): A killed `restore` could not be repeated, and a node started on its directory without the data.
- [bug-large-entry-elections](bug-large-entry-elections.md): Open: a large entry causes elections if it takes longer than the election timeout to reach a majority.
- [bug-large-leases-delay-lock](bug-large-leases-delay-lock.md): Large leases delayed the expiry of a lock.
- [bug-large-row-cannot-be-deleted](bug-large-row-cannot-be-deleted.md): A row with over 8 MiB of index entries could not be deleted, and delayed other expiries.
- [bug-largest-catalog-blocks-snapshots](bug-largest-catalog-blocks-snapshots.md): The largest permitted catalog made every snapshot download fail.
- [bug-late-admin-requests](bug-late-admin-requests.md): A delayed `identity reinstate` undid a later revocation, and a vouch outlasted the command that sent it.
- [bug-late-decode-failure-gives-no-reload](bug-late-decode-failure-gives-no-reload.md): A listener got no `onReload` if `getChanges` failed after `onCommit` had returned.
- [bug-late-etcd-write](bug-late-etcd-write.md): An etcd write could commit after its timeout, and undo a delete that followed that timeout.
- [bug-late-etcd-write-after-stall](bug-late-etcd-write-after-stall.md): An etcd write that was first on its connection, or followed a pause, could commit after its timeout.
- [bug-late-mount-resets-retention](bug-late-mount-resets-retention.md): A continuous backup whose volume was mounted during its start replaced the remembered retention with 7 days, and deleted older history.
- [bug-late-write-of-busy-connection](bug-late-write-of-busy-connection.md): An etcd write of a client that keeps writing committed after its timeout and undid a later delete.
- [bug-leader-with-hanging-read](bug-leader-with-hanging-read.md): A leader whose disk hung kept leading while a follower needed entries from that disk, and all commits stopped.
- [bug-leaderless-learners-and-starts](bug-leaderless-learners-and-starts.md): A majority of intact voters elected no leader, beside two learners or after 64 starts.
- [bug-learner-reports-ready](bug-learner-reports-ready.md): A learner's `/readyz` was 200, and a removed follower claimed that the cluster had no leader.
- [bug-lenient-dates-and-open-types](bug-lenient-dates-and-open-types.md): Typed tables read February 31, and guessed at open types.
- [bug-list-indexes-not-validated](bug-list-indexes-not-validated.md): A transaction that listed the indexes, or caught a query's failure, committed although the indexes had changed.
- [bug-listed-indexes-share-arrays](bug-listed-indexes-share-arrays.md): `listIndexes()` on a mirror returned the arrays of the mirror's own catalog.
- [bug-listener-outlives-mirror](bug-listener-outlives-mirror.md): A listener received its backlog after `Mirror.close()`.
- [bug-lock-waiters-block-unlock](bug-lock-waiters-block-unlock.md): A lock was never released once 1,023 calls of its holder's connection waited for it.
- [bug-log-indexes-of-lost-history](bug-log-indexes-of-lost-history.md): Log indexes of a lost history hid later compactions and revocations.
- [bug-many-unknown-outcomes-expire](bug-many-unknown-outcomes-expire.md): A client's oldest unknown outcomes expired early once it had more than 262,144.
- [bug-marker-tabs-in-output](bug-marker-tabs-in-output.md): `get` printed a marked row as invalid JSON.
- [bug-markers-outlive-edits](bug-markers-outlive-edits.md): A set update missed an unmarked element, and a marker outlived its meaning.
- [bug-merge-alters-ignored-data](bug-merge-alters-ignored-data.md): A merge moved skipped array elements to the end, and gave a replacement object the read-only member of its predecessor.
- [bug-missing-checkpoint-cause](bug-missing-checkpoint-cause.md): `backup` and `compact` did not name a node's full disk as the cause of their failure.
- [bug-monitoring-after-recover](bug-monitoring-after-recover.md): `recover` stopped a node with invalid TLS files, and emptied the status page.
- [bug-moving-ranges-stall-hot-key](bug-moving-ranges-stall-hot-key.md): Slow readers of ranges with moving bounds stalled a hot key for two thirds of the time.
- [bug-no-headroom-at-default-disk-quota](bug-no-headroom-at-default-disk-quota.md): At the default disk quota there was no headroom, so the documented revocation was refused
- [bug-number-expires-row](bug-number-expires-row.md): A row with `"expiresAt": -1.0` was saved and then deleted at once.
- [bug-object-put-omits-members](bug-object-put-omits-members.md): A put lost the omitted members of a value declared as `Object`.
- [bug-obsolete-log-refuses-writes-during-download](bug-obsolete-log-refuses-writes-during-download.md): A restarted follower's obsolete log stopped growing writes during its snapshot download
- [bug-one-invalid-node-certificate](bug-one-invalid-node-certificate.md): One node with an expired certificate made every administrative command fail, `identity revoke` and `backup` included.
- [bug-other-rows-split-shared-cooldown](bug-other-rows-split-shared-cooldown.md): Open: frequent writes to other rows let slow range readers exceed their quarter of a hot key.
- [bug-overdue-checkpoint-waits-for-gap](bug-overdue-checkpoint-waits-for-gap.md): An overdue checkpoint waited for the minimum gap after the previous one
- [bug-overlapping-backups](bug-overlapping-backups.md): `backup FILE` reported success for a file that could not be restored, if a second backup to FILE overlapped.
- [bug-overlapping-indexes-cause-elections](bug-overlapping-indexes-cause-elections.md): Creating hundreds of indexes with nested prefixes and long pointers caused repeated elections.
- [bug-page-counts-retain-start-keys](bug-page-counts-retain-start-keys.md): Descending etcd ranges with long start keys exhausted a node's heap.
- [bug-partial-message-as-silence](bug-partial-message-as-silence.md): A partly received message counted as silence, so one large commit kept mirrors on a slow link `STALE` for good.
- [bug-partial-renewal-not-reported](bug-partial-renewal-not-reported.md): `certs renew A B` did not report that it had renewed A when B failed.
- [bug-patch-replaces-row](bug-patch-replaces-row.md): A quoted patch replaced the whole row.
- [bug-peer-dial-accepts-any-role](bug-peer-dial-accepts-any-role.md): A node sent its log to a listener whose certificate had the role `reader`.
- [bug-pending-replica-blocks-election](bug-pending-replica-blocks-election.md): A leader's crash during the addition of a stopped replica blocked elections.
- [bug-pinned-snapshot-stale](bug-pinned-snapshot-stale.md): A `StoreClient` pinned a snapshot that could be more than 2 s stale if the node's reply was delayed.
- [bug-plan-file-not-durable](bug-plan-file-not-durable.md): The file of `revert --save-plan` vanished in a power loss, and a failure left a partial plan.
- [bug-prefix-deletion-ignores-leases](bug-prefix-deletion-ignores-leases.md): Repeated deletions of an empty prefix kept the readers of an enclosing range from committing.
- [bug-previous-rows-of-hot-key](bug-previous-rows-of-hot-key.md): A feed behind a hot key never caught up, and blocked other clients' scans and watches.
- [bug-query-shares-bound](bug-query-shares-bound.md): A query changed when its caller reused the array of a key bound.
- [bug-query-uses-default-encoding](bug-query-uses-default-encoding.md): A typed query used the default encoding and missed rows.
- [bug-queued-commit-restarts-upload](bug-queued-commit-restarts-upload.md): A commit that timed out behind the same client's slow upload closed their connection, so the upload never finished.
- [bug-quota-of-stopped-voter-forgotten](bug-quota-of-stopped-voter-forgotten.md): The memory quota of a voter that was down was forgotten once the others had restarted
- [bug-range-read-starves](bug-range-read-starves.md): A transaction that read a range or an index entry never committed while one row in it was hot.
- [bug-read-burst-not-retryable](bug-read-burst-not-retryable.md): A burst of reads on a `StoreClient` failed with the non-retryable `LIMIT_EXCEEDED`.
- [bug-read-error-stops-start](bug-read-error-stops-start.md): Open: a read error in a checkpoint, log segment or state file stops every start of the node.
- [bug-read-goes-back-after-missing-keyspace](bug-read-goes-back-after-missing-keyspace.md): A read went back after a mirror's `KEYSPACE_NOT_FOUND`.
- [bug-read-goes-back-after-rejection](bug-read-goes-back-after-rejection.md): A read went back after a rejection.
- [bug-read-inside-renumbering](bug-read-inside-renumbering.md): A read between two batches of a renumbering returned revisions in the wrong order.
- [bug-readiness-probe-ignores-stalled-disk](bug-readiness-probe-ignores-stalled-disk.md): `/readyz` was 200 beside a stalled disk, so the disruption budget allowed an eviction that ended all commits.
- [bug-recover-ignores-replica](bug-recover-ignores-replica.md): `recover` ignored a replica that had every commit.
- [bug-recover-refuses-lagging-node](bug-recover-refuses-lagging-node.md): `recover` called a lagging disk another copy of the cluster.
- [bug-recreated-keyspace-never-ready](bug-recreated-keyspace-never-ready.md): A recreated keyspace never became ready.
- [bug-refusal-after-first-commit](bug-refusal-after-first-commit.md): An etcd call that had committed was reported as not applied.
- [bug-reinstate-with-silent-node](bug-reinstate-with-silent-node.md): Not reproduced: `identity reinstate` was suspected to fail on every attempt while one node is silent.
- [bug-removed-node-keeps-etcd-clients](bug-removed-node-keeps-etcd-clients.md): A removed node kept its etcd clients.
- [bug-renewal-of-copied-certificate](bug-renewal-of-copied-certificate.md): `certs renew` wrote an admin key into the directory of a reader that held a copy of the admin's public certificate.
- [bug-renumbering-merges-revisions](bug-renumbering-merges-revisions.md): Three clients held one lock after a `recover` that lost nothing.
- [bug-repeated-increments-too-large](bug-repeated-increments-too-large.md): Open: a transaction with 1,100 increments of one 15 KB row fails with `COMMIT_TOO_LARGE`.
- [bug-replica-never-gets-manifest](bug-replica-never-gets-manifest.md): A download on a slow link never received its manifest.
- [bug-replica-seems-distant](bug-replica-seems-distant.md): A near replica seemed distant to mirrors that started together.
- [bug-resolve-inside-body](bug-resolve-inside-body.md): `resolveCommit` and `waitForPropagation` worked inside a transaction body.
- [bug-restarted-mirror-serves-deleted-row](bug-restarted-mirror-serves-deleted-row.md): A restarted mirror served a row whose deletion was in its cache.
- [bug-restore-confirms-omitted-revision](bug-restore-confirms-omitted-revision.md): After a restore, a barrier or minimum revision confirmed a commit that the backup lacked.
- [bug-restore-of-revoked-node](bug-restore-of-revoked-node.md): A restored cluster never started if a founding node had a revoked name, and `ready` named a false cause.
- [bug-restore-of-unlisted-snapshot](bug-restore-of-unlisted-snapshot.md): `restore` of a snapshot that the catalog beside it did not list restored other rows.
- [bug-resumed-watches-exhaust-heap](bug-resumed-watches-exhaust-heap.md): Watches and subscribers that resumed from the log each held their own copy of it, and exhausted the heap of one node after another.
- [bug-reverse-scan-retry-storm](bug-reverse-scan-retry-storm.md): Transactions that read with `reverse().limit(1)` and appended caused a retry storm.
- [bug-revert-after-empty-etcd-delete](bug-revert-after-empty-etcd-delete.md): `revert --yes` restored a grant whose revocation through the etcd API had found no row.
- [bug-revert-after-undone-revert](bug-revert-after-undone-revert.md): After a revert had been reverted, repeating it reported that the job's rows needed no change.
- [bug-revert-after-unrelated-delete](bug-revert-after-unrelated-delete.md): After a job deleted a whole table, one delete in the next table made `revert` skip every row.
- [bug-revert-outlives-expiry](bug-revert-outlives-expiry.md): `revert` made leased rows permanent, and kept a grant that a job had extended.
- [bug-revert-slow-beside-etcd-writers](bug-revert-slow-beside-etcd-writers.md): Open: steady etcd updates of an integer or instant index slow a revert into it.
- [bug-revert-with-damaged-snapshot](bug-revert-with-damaged-snapshot.md): `revert` failed on a damaged snapshot for which an earlier one could substitute.
- [bug-revert-with-truncated-segment](bug-revert-with-truncated-segment.md): With a truncated segment, `revert` left a job's rows and counted them as needing no change.
- [bug-revert-with-unreadable-file](bug-revert-with-unreadable-file.md): `revert`, `export` and `restore` failed on an unreadable backup file that the request did not need.
- [bug-revocation-during-revert](bug-revocation-during-revert.md): A running `revert --yes` restored grants after their revocation by index, also after the propagation barrier.
- [bug-revocation-missing-from-backup](bug-revocation-missing-from-backup.md): A continuous backup could hold a commit but lack the identity revocation before it.
- [bug-revoke-member-alias](bug-revoke-member-alias.md): `identity revoke` accepted another common name of a voter that was down, which then could not rejoin.
- [bug-revoke-member-identity](bug-revoke-member-identity.md): `identity revoke` accepted the identity of a voter that was down, which then could not rejoin.
- [bug-rolled-back-founder-elects-itself](bug-rolled-back-founder-elects-itself.md): A founder whose disk and `members` both return to before a growth elects itself. Open.
- [bug-rolled-back-majority-confirms-lost-revision](bug-rolled-back-majority-confirms-lost-revision.md): After a `recover` with an absent node and a rolled-back disk, a barrier confirms the revision of a lost commit. Open.
- [bug-scan-conflicts-with-prefix-deletion](bug-scan-conflicts-with-prefix-deletion.md): A transaction that scanned from the first key conflicted with every prefix deletion.
- [bug-schema-accepts-invalid-rows](bug-schema-accepts-invalid-rows.md): A schema accepted rows that its patterns or formats forbid.
- [bug-sequential-unlock-is-refused](bug-sequential-unlock-is-refused.md): An etcd `Unlock` that was sent after a stall was refused as delayed.
- [bug-server-early-signal](bug-server-early-signal.md): `server` exited with 1 and `CLOSED` on a SIGTERM while it parsed its options.
- [bug-session-outcomes-unbounded](bug-session-outcomes-unbounded.md): The outcomes of closed clients grew until no node could download a checkpoint, and then until every checkpoint failed and filled the disk.
- [bug-set-removal-misses-element](bug-set-removal-misses-element.md): `removeFromSet` succeeded and the element stayed.
- [bug-signal-after-file-creation](bug-signal-after-file-creation.md): A signalled `export` or `backup` exited with 1 although its complete file existed.
- [bug-simulation-depends-on-cores](bug-simulation-depends-on-cores.md): A simulation seed's events depended on the number of cores, and seed 4301448 failed on six.
- [bug-slow-history-search](bug-slow-history-search.md): An id whose history search took over 4 s never resolved.
- [bug-stack-overflow-pins-memory](bug-stack-overflow-pins-memory.md): A `StackOverflowError` in a read callback left a mirror with unbounded memory, an endless reload and a `close()` that hung.
- [bug-stale-transaction-results](bug-stale-transaction-results.md): On a lagging mirror, `getRevision()` in a writing body, an exception of `beforeCommit` and an `UnavailableException` of the body were stale.
- [bug-stalled-leader-blocks-majority](bug-stalled-leader-blocks-majority.md): A leader with a stalled disk and a cut link stopped all commits.
- [bug-stalled-majority-queues-writes](bug-stalled-majority-queues-writes.md): A leader accepted writes while no majority could store them.
- [bug-status-page-on-starting-node](bug-status-page-on-starting-node.md): A node that had not joined yet showed the status of the whole cluster to a revoked identity.
- [bug-status-view-expiry-stops-node](bug-status-view-expiry-stops-node.md): A node stopped if the view behind a status or health check expired.
- [bug-stop-checks-ignore-follower-links](bug-stop-checks-ignore-follower-links.md): `safe-to-stop` and `member remove` approved a leader whose followers could not reach each other, and the cluster stayed without a leader.
- [bug-stop-checks-ignore-slow-leader-links](bug-stop-checks-ignore-slow-leader-links.md): `member remove` and `safe-to-stop` approved a follower although the leader's remaining links were too slow for an election.
- [bug-stop-checks-miss-indirectly-configured-node](bug-stop-checks-miss-indirectly-configured-node.md): `safe-to-stop` missed a stopped node that only the configuration of a running non-member listed.
- [bug-stop-checks-refuse-moved-leader](bug-stop-checks-refuse-moved-leader.md): `safe-to-stop` and `member remove` refused a healthy leader that had moved to a new endpoint.
- [bug-stop-with-stalled-disk](bug-stop-with-stalled-disk.md): A node with a stalled disk never exited after SIGTERM.
- [bug-stopped-voters-keep-disk-quota](bug-stopped-voters-keep-disk-quota.md): Two voters that stopped at the disk quota blocked all inserts, even into an empty store
- [bug-stream-keeps-replaced-certificate](bug-stream-keeps-replaced-certificate.md): A stream kept the rights of a replaced certificate.
- [bug-timed-out-id-expires](bug-timed-out-id-expires.md): An id that `orTimeout` reported as unknown resolved to `OUTCOME_EXPIRED` within minutes instead of 24 hours.
- [bug-token-of-deposed-leader](bug-token-of-deposed-leader.md): A deposed leader's token let an etcd write commit 30 s late.
- [bug-transaction-start-error-loses-id](bug-transaction-start-error-loses-id.md): If the start of a bulk commit threw an `OutOfMemoryError`, `getUnresolvedTransactionIds()` omitted a commit that could still be saved.
- [bug-transfer-to-partitioned-voter](bug-transfer-to-partitioned-voter.md): `transfer-leadership` to a voter that reached no majority left the cluster without a leader until its timeout.
- [bug-tsv-export-has-commas](bug-tsv-export-has-commas.md): `export x.tsv` wrote commas.
- [bug-tutorial-revocation-at-quota](bug-tutorial-revocation-at-quota.md): The tutorial's `revokeUser` failed at a quota.
- [bug-two-clusters-with-one-id](bug-two-clusters-with-one-id.md): Copies of the data directories formed a second cluster with the same id, and one of its disks stopped the original.
- [bug-two-common-names](bug-two-common-names.md): A certificate with the subject `CN=alice,CN=Users,...` got the name `Users`, so revoking `alice` had no effect.
- [bug-typed-map-update-refused](bug-typed-map-update-refused.md): Set updates on a list of maps were refused.
- [bug-typed-tables-guess](bug-typed-tables-guess.md): Typed tables passed what they could not check.
- [bug-uncommitted-id-expires-early](bug-uncommitted-id-expires-early.md): Open: an uncommitted id can resolve to `OUTCOME_EXPIRED` although its history is retained, if its session is older than the log.
- [bug-untrue-command-results](bug-untrue-command-results.md): Some commands printed untrue messages or exit codes.
- [bug-upgrade-reinstates-identity](bug-upgrade-reinstates-identity.md): The upgrade reinstated a revoked certificate that has several common names.
- [bug-valid-dates-refused](bug-valid-dates-refused.md): Typed reads refused dates that 0.6.0 read correctly.
- [bug-verify-through-alias](bug-verify-through-alias.md): `verify` succeeded for an unreachable member whose endpoint led to another node.
- [bug-version-of-lost-commit-matches](bug-version-of-lost-commit-matches.md): After a `recover` that lost commits, an etcd comparison matches the `version` of a lost commit. Open.
- [bug-warm-up-outlives-close](bug-warm-up-outlives-close.md): The warm-up outlived its mirror after heap exhaustion.
- [bug-watch-across-failover](bug-watch-across-failover.md): A leader crash ended `etcdctl watch` instead of letting it resume.
- [bug-watch-continues-after-replaced-commit](bug-watch-continues-after-replaced-commit.md): `watch` continued after a `vouch` had replaced a commit that it had printed.
- [bug-weakened-tests](bug-weakened-tests.md): Three tests had become weaker than the checks that they replaced.
- [bug-window-exceeds-timeout](bug-window-exceeds-timeout.md): A client whose send window held more than the system completed in a few seconds committed almost nothing, and got `OUTCOME_UNKNOWN` and `NO_QUORUM`.
- [bug-writes-skip-retry-locks](bug-writes-skip-retry-locks.md): Expiries and etcd writes could starve a transaction that read a range.
