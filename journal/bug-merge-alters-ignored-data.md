# A merge moved skipped array elements to the end, and gave a replacement object the read-only member of its predecessor.

**Found** by a model testing typed tables. Appending to `[deny eve, allow *]` with a class that skips `deny` stored it last. Replacing an approved request stored the new one as approved.

**Cause.** Skipped elements were appended after the merge. A scalar counted as unknown only if it decoded to null.

**Fix.** `MergedElements` keeps a skipped element between its stored neighbors, and refuses a put that moves an element across it. A stored
value counts as unknown data if it differs from the decoded one and the row decodes alike without it, whichever annotation causes that.

The default mapper also stripped `.0` from the numbers of a `JsonNode`, so correcting `2024.0` to `2024` changed nothing. It now keeps them.

**Tests.** `JsonCodecTest.skippedElementKeepsItsPosition`, `replacementDoesNotInheritAReadOnlyMember` and `defaultMapperKeepsTheFractionOfANumberInATree`.
