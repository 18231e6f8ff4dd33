# A certificate with an empty subject counted as the store, so `revert` undid its revocations and it could not be revoked.

A model checking the renumbering after a vouch found it with a certificate of its own authority, also in 0.4.0.

**Cause.** The identity's name was empty, which history reserves for the store's own commits.

**Fix.** Such an identity is named `unnamed`. Refusing the certificate would stop applications that work with 0.4.0. Commits that are already saved keep the empty name.

**Test.** `OwnAuthorityTest.emptyNameIsReplaced`.
