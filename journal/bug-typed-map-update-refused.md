# Set updates on a list of maps were refused

Found by a model that tested the [refusal of ambiguous updates](bug-markers-outlive-edits.md). No release had the regression.

**Symptom.** With a `List<Map<String, String>>`, removing an absent `{"env":"prod"}` failed beside `{"env":"prod","region":"eu"}`. Beside `{"env":"prod","gpu":""}`, so did
its addition, and the removal of a present one. The error advised passing the typed table, which the caller had done.

**Cause.** Only an argument with a completed object counted as typed, and the leader takes each further member of the outermost object for a possible default.

**Fix.** If the class declares only maps, collections and scalars there, the argument starts with three spaces, and the leader compares it exactly.
A map of `Object` or `JsonNode` does not qualify, because it can be the untyped view of a class.

**What remains.** A map inside an object is still ambiguous beside one with a further entry that is `false`, 0 or empty. That would need a marker for each map.

**Tests.** `ImpliedMembersTest.mapOfScalarsIsNeverAmbiguous`, and the expected failure `removalIsRefusedBesideANestedMapWithAFurtherEmptyEntry`.
`SetUpdatePropertyTest` had come to allow a refusal of any argument with a null door. It now requires that the argument lacks the door, and for a typed one that the mapper omits a door of 0.
