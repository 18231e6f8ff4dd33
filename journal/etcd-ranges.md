# Large etcd ranges

## Problem

With 32 clients repeating an unpaged `Range` over 1 million rows, a node spent half its time in collector pauses, and a leader lost its
leadership. A read held up to 64 MiB of rows as three objects each, and then as three more for the response. Three such reads run at once, and
the young generation has 128 MB, so every collection copied nearly all of it. Reads that then failed at the limit cost the same.

## Options

| Option | Verdict |
|---|---|
| Fewer concurrent reads, or a lower limit | Copying an object costs about as much as creating it, so the share of pauses would stay. |
| Scan twice: once for the size, and once into gRPC's buffers | Twice the CPU time, and it cannot sort. Not built. |
| Stream from an open view as the client reads | A slow client would hold the view, and it cannot sort either. Not built. |
| Encode each row into native memory as it is scanned | Chosen. A sort keeps only primitive arrays, and truncates to the limit whenever the buffer has doubled. |

## Results

`etcd-api/src/test/range-pauses INSTALLATION PORT`: one node and 16 etcdctl clients on 8 CPUs of a busy machine, one run each. The cells have the share of
time in pauses and the longest pause. The first version sorted boxed indexes, and parsed the ranges of a transaction that writes.

| Request | 0.3.0 | First version | Now |
|---|---|---|---|
| Over the limit | 51%, 172 ms | 6.5%, 15 ms | 5.8%, 7 ms |
| 300,000 rows | 42%, 250 ms | 3.2%, 13 ms | 4.8%, 15 ms |
| 300,000 rows, sorted | 26%, 172 ms | 30%, 111 ms | 6.8%, 28 ms |
| 80,000 rows and a put | 41%, 172 ms | 33%, 97 ms | 15%, 30 ms |

We expected boxed indexes of 16 bytes to be harmless; the cost is for each object, not each byte. The reply to a write, at most 16 MiB, still passes
through byte arrays on the heap, because the leader forwards it as one frame.

## A term change that remained

The load of the first section, on three nodes, changed the term once more beside other load on the machine. We expected a long pause and an election timeout, and were wrong.
On 4 CPUs, six rounds on the leader changed no term, beside a build or a simulation. Beside 24 busy loops, one of four did, and none of four on a follower.

It was a [replacement of a slow leader](slow-leader.md): a follower logged `moves leadership from slow node`, and accepted commits 114 ms later. The leader had a young collection every 150 ms,
and with its threads waiting for a CPU, each took about 25 ms. No pause of that run exceeded 175 ms. So its round trips were clearly the longest, while its consensus thread was not busy.

We left that. The ranges stay on the former leader, so the rule does what it is for: commits leave a node that delays them.
