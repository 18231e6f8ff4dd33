# `identity revoke` accepted another common name of a voter that was down, which then could not rejoin.

A model testing the operator's tools found it with the subject `CN=store3,CN=East`, after the other nodes had restarted.

**Cause.** A revocation covers every common name, but the [membership recorded](bug-revoke-member-identity.md) only the first. The others were in the leader's memory.

**Fix.** The membership records all of them, in the same field and separated by zero bytes. Nodes of 0.6.0 compare the whole field, so the aliases are added
only once the cluster is upgraded. That costs one entry, and only if a member has an alias.

**Tests.** `MemberAliasRevocationTest`, `MembershipTest.storesAliasesOnlyInAnUpgradedCluster`.
