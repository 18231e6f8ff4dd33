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
| Memory lifetime | Reads of a view lie between `beginAccess` and `endAccess`, which has a reachability fence; freeing waits for them. Prefetches and 8-byte over-reads stay within the 1 KiB pad of a region. |
| Clocks | The wall clock only orders snapshot downloads and the ids of restored clusters. Staleness uses `CLOCK_BOOTTIME`. Raft uses no lease. |
| etcd | Comparisons on absent keys, branch choice before any write, duplicate keys, `range_end` forms, `count` and `more` under a limit, delete events, and a progress revision that no watcher is behind. |

The tree code was not read in this review.

## Limits that remain

- `CLOCK_BOOTTIME` follows NTP's rate corrections, and a hypervisor that freezes the guest's clock
  hides a pause from it. Either stretches the 2 s bound.
- Row addresses are stored in 48 bits, which excludes allocators that tag pointers.
- gRPC buffers incomplete requests per stream. The etcd port shares 128 MiB among those above 16 KiB,
  but does not limit the number of authenticated connections.
