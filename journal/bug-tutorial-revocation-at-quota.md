# The tutorial's `revokeUser` failed at a quota.

**Found** by a model reading the tutorial. Its first commit only inserted the row `revoked/USER`, which a full store refuses with `QUOTA_EXCEEDED`. It now also deletes
a key, as `docs/revocation.md` does, which makes it a small update.

**Test.** `DocumentationSnippetsTest.tutorialRevokesAUserAtAQuota` runs the tutorial's own code.
