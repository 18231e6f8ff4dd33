# A ready index missed a saved row whose member the mapper omits

Found by a model testing typed tables.

**Symptom.** A put of `@JsonInclude(NON_DEFAULT) record Grant(String user, boolean approved)` stored `{"user":"ann"}` under an index on `/approved`. The query for `false` missed it,
and a second 0 passed a unique index. It took a certificate with a key prefix inside the index's, a `BulkWriter` opened before the index, or a mirror that had not yet seen the index.

**Cause.** The put added the member only if its own catalog had the index. That catalog was filtered, cached or outdated, and the leader did not validate it.

**Fix.** A put stores such members always, and a replacement reads no catalog. [implied-members.md](implied-members.md) has the options and the cost.
This also covers an index that is created later. A merge adds the members to a row that lacks them, which is the repair for stored rows.

**Tests.** `OmittedMemberTest` for a cluster and the repair, and `ImpliedMembersTest` for both Jackson versions. They replace two tests of `ApplicationCodeTest` that required the dependence on the catalog.
