# Reaching a node that has moved

## The same name at a new address

Each Kubernetes upgrade returns the nodes under their names at new addresses. The JVM caches a name for 30 s and a failure for 10 s, and a client that dials a stopped node caches
the old address at that very moment. In a rolling restart of three nodes, 0.5.0 refused reads for up to 20 s.

| Option | Why not |
|---|---|
| Set `networkaddress.cache.ttl` | It belongs to the application, and is read once. |
| Netty's DNS resolver | It ignores `nsswitch.conf`, the JVM's hosts file and a custom `InetAddressResolverProvider`. |
| `getaddrinfo` through the foreign function API | It ignores the last two as well, and needs native access. |
| Learn addresses from a connected node | Nothing is connected after all nodes restart, and an address behind NAT or a sidecar is wrong for the client. It would also bypass a DNS server's cache. |
| Chosen: vary the case of the name once a second | Names are case-insensitive, but the JVM's cache key is not. Every configured resolver still applies. |

A wrong guess: the JDK's hosts-file resolver compares with `equalsIgnoreCase`, so the variation should have covered it. The test hung, because a `contains` filters the lines first.
With `jdk.net.hosts.file`, the file is therefore parsed directly. A varied name that fails is looked up as it was given, for other resolvers that match exactly.

With the change, the same rolling restart refused no read, and writes paused for at most 0.2 s. That run used a hosts file. `HostAddressesTest` covers both paths in a JVM that caches forever.

A name with fewer than five letters repeats its spellings within 30 s, and then gains less. A DNS server's own cache still applies.

**A former address may answer.** A client stayed connected to whichever node had taken it. A link to another cluster, or to another member than the one that its endpoint belongs to,
is now dialed again after a quarter of its age, between 0.4 and 10 s. A fixed second would cost a wrongly listed node 300 handshakes a second from 300 mirrors.

## A new endpoint

A moved node's own connections carry Raft, but downloads, forwarded writes and the topology need its endpoint. While a peer is connected and its endpoint does not answer, `PeerEndpoint` also dials the one that it announces.

That must not bypass a proxy: a node's `members` may name one for each peer, and partition tests depend on it. For the same reason, endpoints cannot come from the membership alone.
A configured endpoint is known to be no proxy once the peer has announced it as its own. In 0.5.0 that evidence was in memory, so a restarted node waited a minute, and never followed a peer
whose former host had already announced the new endpoint. The source address of a connection does not help, because a peer behind a proxy can dial directly.

The leader now records each member's last eight announced endpoints in the membership, as it does identity names. The minute remains only for an endpoint that has never answered and is not recorded.
A client replaces a configured endpoint that is down if any node has listed it and the cluster now lists another.

Tests: the moves in `AdminOperationsTest`, and `PeerEndpointTest`. The first draft of the download test wrote no rows, needed no snapshot, and passed without the fix.
