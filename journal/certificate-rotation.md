# Certificate rotation and revocation

## Problem

A renewed file was ignored until a restart, and withdrawing one identity took a new authority and three restarts of every process.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| Noticing a change | Read the files every second; install what two polls agree on and what validates. | File events and modification times, which miss a swapped link. One poll, since a `ca.pem` cut between two certificates is valid and would close connections. |
| Installing it | A new TLS context. | Swapping key managers in one context, whose resumed sessions keep the old certificate. |
| Whether a node can use it | A handshake in memory with itself, for its own host, plus an unchanged identity and an authority that was already loaded. All ports share one reloader. In 0.3.0 a certificate for another host was installed, and the quorum was lost as other nodes restarted. | A list of our own checks, which would have to repeat the JDK's rules for host names and key usage. Requiring every host of the old certificate, which forbids dropping one. |
| An expired certificate on the etcd port | Close the socket, so that clients see `UNAVAILABLE` and reconnect. | Refusing each call with `UNAUTHENTICATED`, as 0.3.0 did: the client kept its connection, and never presented the renewed certificate. |
| Established client connections | Dial a new one, then let the old one drain. | Closing at once, which fails open views. Extending the old one, which would keep a stolen key useful. |
| Established node connections | They stay, unless their authority is removed. That check ignores expiry. | Full validation, which would cut all links whose first certificate has since expired. |
| What is revoked | The name. | Serial numbers, which change at each renewal. Revocation lists, which need the offline authority and a way to distribute them. |
| Where | In the membership, which is replicated, checkpointed and known before the first commit is applied. It is not in backups. | Reserved rows, which every writer and mirror would see. |
| PKCS#1 and SEC1 keys | Wrap them as PKCS#8 for the JDK. | BouncyCastle in every application. Netty used it if present, which is why only the command line read such keys. |
| Several addresses of a host | The next attempt starts after a failure or 250 ms. | One after another, where an address that drops packets takes the whole handshake timeout. |

## Trial

`cli/src/test/hosts/rotation-trial` runs three nodes, a mirror and a store client through a renewal, the old expiry and a change of
authority. In one run, none of 119,469 transactions and 89,038 reads failed, and `etcdctl` and `curl` worked after each step.
Removing the old authority closed the links between nodes and cost one election.
