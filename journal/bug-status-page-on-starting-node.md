# A node that had not joined yet showed the status of the whole cluster to a revoked identity.

A model testing access control found it: `/status.json` of a node that waited for `member add` answered 200.

Cause: the route checked the node's own list, which was empty, and fetched the document from the other nodes. It now also checks the list in that
document. Refusing the page until the node is ready would have hidden it when operators need it most.

Test: `IdentityRevocationTest.newNodeRefusesItsStatusPage`.
