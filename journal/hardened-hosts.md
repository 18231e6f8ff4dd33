# Hardened hosts

## Problem

zstd and epoll unpack their libraries to the temporary directory. With that mounted `noexec`
(`cli/src/test/hosts/quota-trial`, scenario `noexec`), three nodes reported ready, every checkpoint failed, and so did `backup`.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| Native code in the archive | The build unpacks it to `lib/native`, which both libraries search first. The same trial now loads both from there, and backs up. | Unpacking to the data directory, which is often `noexec` too, and which the command line does not have. |
| Native code in the library | A mirror, node or backup loads zstd first and throws with the remedy. Without epoll, it warns and uses NIO. | Checking in every client: a `StoreClient` needs no zstd, and worked on such hosts. Searching for an executable directory would evade the host's policy. |
| Probes | The HTTP port makes the client certificate optional. Anonymous clients get a status and a fixed word, and share one liveness check for 100 ms. | A fourth port. |
| A deleted marker | The log writer checks once a second and writes the last content again, so the file is what it would have been. | Checking at each write adds a system call to every commit, and misses an idle node. |
| Heap | The JVM's quarter of the container, from 512 MiB to 4 GiB. The conflict window takes at most a sixth of it. | Reading control groups in the launcher, which the JVM already does. |
| Toolchain downloads | Pinned versions and checksums. The JDK's are those in the official Temurin container image's build history; that download was not run. | A checksum from the same server detects only damage in transit. |
