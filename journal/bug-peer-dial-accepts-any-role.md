# A node sent its log to a listener whose certificate had the role `reader`.

A model testing the nodes found it, also in 0.4.0. The certificate came from the cluster's authority and named a member's host.

**Cause.** Clients check the role in `RpcConnection`, and nodes when they accept a connection. A dialed `PeerConnection` uses neither. No other code dials.

**Fix.** It sends nothing unless the certificate has the role `node`. A first version checked at the reply, and the finder's script still saw the `Hello`.

**Test.** `MutualTlsTest.nodeRefusesAPeerThatIsNotANode`.
