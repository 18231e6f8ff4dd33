# A client that outlives its host's faults

## Problem

After an application exhausted its heap for 1.5 s, the client's thread was dead. With 64 busy threads on two cores, reads were
refused. A rejecting executor left futures pending, and a closed client retained its class loader.

The driver is `cli/src/test/hosts/HostTrial.java`, against three TLS nodes and a writer at 6,000 transactions/s. The machine was
shared and overloaded, and each row is one run of 20 s, so only the counts of refusals mean anything.

## An exhausted heap

| Option | Verdict |
|---|---|
| Keep the thread alive | Necessary, not sufficient. The error can interrupt any statement: a lost tick, or a flag such as `isDialing` left set, stops the client just as well. |
| Make each state machine safe at every allocation | Rejected without a trial: it cannot be tested, and every later change could break it. |
| Detect exhaustion with a soft reference | Rejected without a trial: collectors also clear those under mere pressure, and a needless restart makes commits unknown. |
| Record the error where it is caught, then replace threads, sockets and state machines | Chosen (`ClientSupervisor`). |

The copy is kept, because reloading 20 million rows would turn 1.5 s into an outage. `RetainedState.intactEngine` is null during
each modification, so an interrupted one needs no handler to run. Before, the handler logged first, which could throw again and leave
a half-applied engine in use. The successor also inherits the cluster id, term fence and revision floors.

`heap 5` ran under G1, ZGC and Serial: 15 exhaustions, no failed call in the 4 s after the last of each run, no digest mismatch, and
no read of half a transaction. Two of the 15 discarded the copy. In five, the mirror was still catching up 3 s later. One run of the
old code under G1 survived, so the fault depends on where the error lands.

## Busy threads

Linux gives the loop 1/65 of two cores, and Java's thread priorities do nothing there by default. An unprivileged process cannot
raise that share, so the others have to give way: readers pause while the copy is old, ticks are late and a leader is known.

| Scenario | Refused before | Refused after |
|---|---|---|
| `busy 0`: threads only read | 8,191,997 of 13,393,184 | 0 of 8,904,680 |
| `busy 1000`: 1 ms of computation for each read | 25,732 of 43,723 | 0 of 38,473 |
| `spin`: the 64 threads never read | 295 of 4,614 | 17 of 17 |

`spin` is not solved. The loop used its whole share, 3.3% of a core, and the compiler threads were as starved, so the result depends
on how warm the JVM was. Further runs refused 16 of 16 reads at 500 transactions/s, and 2 of 5,623 at 1,000 (30 s). The counts are
small where the single reader paused for 1 s before each refusal.

### The limit of `spin`

A later series used `cli/src/test/hosts/starvation-trial`: one TLS node, 20,000 rows without indexes, 20 s a run, and a reader
that made 5,200 to 6,700 reads in each run without refusals. The machine's load average was between 50 and 115.

| Transactions/s | Priority of the 64 threads | Warm-up | Runs with refusals |
|---|---|---|---|
| 500, 1,500, 3,000 | 5 | 15 s | 0 of 1 each |
| 6,000 | 5 | 15 s | 0 of 3 |
| 6,000 | 5 | none | 0 of 2 |
| 12,000 | 5 | 15 s | 0 of 2; one ended 0.8 s behind |
| 20,000 | 5 | 15 s | 1 of 1; it ended 10.7 s behind |
| 6,000, 12,000 | 1 | none or 15 s | 0 of 4 |
| 20,000 | 1 | 15 s | 0 of 1 |

The guess that a cold JVM explains the refusals at 6,000 was not confirmed. They did not recur, and the cause is unknown: the build,
the number of nodes and the other load on the two cores all differ.

Two ways to raise the share were rejected without a trial. Several threads could take turns at applying batches, but a preempted one
would block the others, and the engine and sockets are confined to one loop. The library could raise the nice value of the
application's threads, but an unprivileged process cannot undo that.

## Executors and the class loader

Running callbacks on our threads when the application's executor fails would break thread confinement, so only futures complete
there. An executor that runs tasks inline has no confinement; its tasks leave the loop.

Heap dumps showed two roots of the class loader: a JFR listener of Netty, and Netty's thread-locals on the thread that initialized
TLS or opened the peer listener. The prefault thread also lingered for 60 s. The static `Cleaner` was suspected wrongly.
