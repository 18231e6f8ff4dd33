# Reading the code against what it relies on

Tests exercise our logic against our own idea of the platform. This review compared that idea with
the sources of JDK 25 and of Netty's transport module. The sources of Netty's TLS handler, grpc-java
and etcd were not at hand; statements about them rest on their known contracts and on our tests.

## Mismatches

| Area | Assumption | Fact | Change |
|---|---|---|---|
| File lock | A failed second `tryLock` in one process is harmless. | Closing that second channel releases the process's POSIX lock. A test showed another process then taking the lock of an open directory. | `LocalFileLock` never opens a file that the process has locked. |
| Files | `Files.exists` is false only for an absent file. | It is also false on an I/O or permission error, so an unreadable identity file passed for a missing one. | `!Files.notExists`; the open then reports the error. |
| Files | Reading into a heap array costs only that array. | The JDK copies through a direct buffer of the same size, and each thread keeps it. Reading a segment held 32 MiB. | Calls are at most 1 MiB. |
| Backpressure | A limit per connection bounds unsent replies. | Chunk replies do not wait for writability, so each client that stopped reading could hold 96 MiB. | Backlog above 16 MiB counts toward a 256 MiB budget per listener. |
| TCP | `SO_KEEPALIVE` frees the connection and the views of a client that lost power. | The first probe is sent after two hours. | `TCP_KEEPIDLE` is 60 s. |
| TLS | Each handshake checks expiry. | The JDK resumes a session without checking the certificate. | `CertificateIdentity.fromSession` checks it. |
| Netty loop | Tasks and sockets alternate. | Tasks may run for 1 s. | See [transport](transport.md). |

## Checked and found right

| Area | What was followed |
|---|---|
| Sync order | State files and snapshots: write, `fdatasync`, rename, sync the directory. A segment's directory entry is synced before a group in it is acknowledged. A failed log sync stops the node and is never retried; recovery rewrites the last group, because Linux marks its pages clean. |
| Interrupts | An interrupt closes a `FileChannel`. Worker pools never interrupt. |
| Buffer ownership | Inbound buffers are released by `SimpleChannelInboundHandler`, and decoded messages are copies. An outbound buffer passes to `Channel.write` or is released at close. |
| TLS | The main, etcd and HTTP ports build their context from one `TlsConfig` that requires a client certificate, and each refuses a non-loopback address without it. |
| Memory ordering | Row versions, hash slots and directory entries are published by release stores and read by acquire loads, on 8-byte aligned addresses. Pinning and publication are sequentially consistent on both sides. |
| Memory lifetime | Reads of a view lie within `runAccess`, which has a reachability fence; freeing waits for them. Prefetches and 8-byte over-reads stay within the 1 KiB pad of a region. |
| Clocks | The wall clock only orders snapshot downloads and the ids of restored clusters. Staleness uses `CLOCK_BOOTTIME`. Raft uses no lease. |
| etcd | Comparisons on absent keys, branch choice before any write, duplicate keys, `range_end` forms, `count` and `more` under a limit, delete events, and a progress revision that no watcher is behind. |

The tree code was not read in this review.

## Limits that remain

- `CLOCK_BOOTTIME` follows NTP's rate corrections, and a hypervisor that freezes the guest's clock
  hides a pause from it. Either stretches the 2 s bound.
- Row addresses are stored in 48 bits, which excludes allocators that tag pointers.
- gRPC buffers incomplete requests per stream. The etcd port shares 128 MiB among those above 16 KiB,
  but does not limit the number of authenticated connections.

## Review of the changes since 0.1.0

A model that wrote none of them read the changes to the engine, Raft, server, client and etcd code.

### Defects

| Defect | Evidence | Change |
|---|---|---|
| A loop task ran its large commit before the priority lane. Between the end of a grant and the release of its claims, that commit was deferred on a turn that had ended, and was never answered. Its bytes stayed charged to the connection and the node. | A new case in `RetryGrantTest` failed with an incomplete reply. | The priority lane runs first. Not deferring in that interval was rejected: the large commit would overtake the deferred ones. |
| Retaining an outcome shifted the session's whole array, on the core loop of every node. Our client lists at most 1,024 sequences, but the protocol allows 65,536. | 65,536 retentions in a full session took 16.6 s (one run). | The original stays until the watermark passes it, and retained outcomes are in a tree again: 21 ms. |

### Dependencies

Maven Central's cache had no sources for Netty's epoll module, so the bytecode of 4.2.21 was read.

| Area | Finding |
|---|---|
| Select strategy | `EpollIoHandler.run` processes the events of any positive result, and checks for tasks again before it blocks. `hasScheduledTasks` is true only for a due timer. Polling therefore loses no event, wake-up or timer. |
| Moving a channel | Deregistration resets the interest flags. Reading is enabled again after the move. A partial write would resume only with the next flush, so a connection must move before it has a backlog, as peer links do. |
| Backpressure, half-close | Clearing `autoRead` removes `EPOLLIN`. `EPOLLRDHUP` still reads what the socket buffer holds, and then closes the channel. |
| Binding | The server channel sets `SO_REUSEADDR`. `NettyListener` converts any bind failure to a `BindException`. |
| zstd-jni (source) | A negative size is a `ZstdException`, and the output is at most the stated size. Contexts are per thread. |
| `MADV_POPULATE_WRITE` | Judged from its known contract, not from source: it changes no content and fails on an unmapped range, so a request that outlives its region can only make free pages resident. |

### Read and found sound

| Area | What was followed |
|---|---|
| Engine worker | Reads, probes, checkpoints and a new pipeline wait for publication. The core loop uses the writer's view only while the worker is idle. |
| Prepared writes | The conflict window and the pending rows cover every revision after the prepared view. A building index invalidates the result. The shared derivers are immutable. |
| Commit notices | A follower commits only a matched entry of the current term. A read index covers what a majority may have announced, so a healthy mirror is never ahead of a probe. After a discard, the revision floor keeps P5. |
| Incarnations | Votes, acknowledgements and notices count only from the incarnation that the membership names. |
| Overload | An operation is refused only before it runs (P9). |
| Prefix filter | It skips a search only if a recorded prefix encloses the range. |
| Streams | A disconnect drops the unapplied burst before the next subscription takes its revision. Log reads omit empty batches, so a prepared frame is sent once. |
| Trees | Each lockstep result is verified before use. Four-line prefetches stay within a region's pad. |
| Warm-up | It has its own engine, sessions and loop, and no log or socket. |
| Future callbacks | In the server, protocol, etcd and admin code, a synchronous callback that touches confined state is on a future that only its loop uses. |

### Limits that remain

- An etcd write transaction that names a future revision in a range waits 2 s before it runs.
