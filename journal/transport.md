# Transport and the runtime boundary

## Problem

The same node and mirror code has to run on real sockets at tens of thousands of commits a second
and inside a single-threaded simulation. The client is embedded in other people's servers, so it can
require no JVM flag and few libraries. A node sends each batch to up to 75 mirrors.

The figures below are single runs on a shared 32-core machine at a load average of about 8. They
show orders of magnitude only. Options without a figure were rejected by reasoning, not measured.

## Where to put the boundary

| Option | Verdict |
|---|---|
| Simulate below Netty (embedded channels) | Covers framing, but every seed would pay for pipelines and pooled buffers. |
| gRPC | Its threads and timers cannot be simulated, and it is a large dependency for the client. |
| `Environment` with message-level connections | Chosen. The simulation still encodes and decodes every frame; only `NettyConnection` and its supporting classes are outside it, and they have socket tests. |

## Sending

A sender encodes on its own thread and appends to the connection's queue. Only the first append
after a flush queues a task, so a burst costs one hand-off and one system call. A batch is never
encoded again: its bytes are copied. Large frames are split into 128 KiB buffers so that they stay
in Netty's pool.

| Echo between two loops on loopback, no TLS | Three runs |
|---|---|
| Round trip, 200 bytes | 113, 102, 93 µs |
| 200 bytes, 256 outstanding | 0.53 (cold), 1.13, 1.06 million/s |
| 2 MiB, 4 outstanding, each way | 858, 781, 845 MB/s |

The choice of socket implementation is in [wake-ups](wake-ups.md).

## What reading Netty changed

- `SingleThreadIoEventLoop` runs tasks for up to 1 s before it polls sockets or timers again. A paced
  job that queues its own next step would have cost a leader its heartbeats. The quantum is 1 ms.
- At shutdown it closes channels before it runs queued tasks, so `close()` queues the shutdown.
- `Bootstrap` resolves names on the event loop, and a bind has to be awaited. Resolution runs on a
  virtual thread, and the JDK socket is bound directly.
- An exception from a timer is stored in its future and never logged. We log it.

## Clock

`System.nanoTime()` stops during a suspend, which would break P8.

| Option | Cost of a read | Verdict |
|---|---|---|
| `System.nanoTime()` | 29-32 ns | Wrong after a suspend. |
| The larger of the monotonic and wall-clock elapsed times | Two clock reads | A forward wall-clock step refuses reads. |
| `/proc/uptime` | A system call; 10 ms resolution | Too slow for the read path. |
| `clock_gettime(CLOCK_BOOTTIME)` as a critical foreign call | 33-45 ns (128 ns in the first run); 80-95 ms to link | Chosen. |

## Identity

The role is a URI in the certificate. A table of users on each node was rejected: it has to be kept
equal on five nodes and is unavailable to mirrors that serve peers. The cost is that a certificate
can be withdrawn only by expiry or by replacing the authority.

Wrong guess: client certificates at first lacked `serverAuth`, and every connection verified the
host name. Mirrors dial each other by current IP address, so those links skip the host check. A
client certificate can therefore serve TLS, and `RpcConnection` requires the `node` role of anything
that claims to be the store.

Bouncy Castle creates certificates, in the `cli` module only.
