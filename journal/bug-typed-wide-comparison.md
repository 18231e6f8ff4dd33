# A wider comparison of unwritten members dropped a password change and refused valid merges.

**Found** by a model testing commit 13c10d01, which no release contains.

| Symptom | Cause | Fix | Test in `UnwrittenMemberCheckTest` |
|---|---|---|---|
| A change was dropped beside a `@JsonIgnore` object that the mapper cannot encode | The failure skipped the whole comparison. | Only ignored strings, primitives, wrappers and arrays of these are encoded. | `refusesAChangeBesideAnIgnoredFieldThatCannotBeEncoded` |
| A merge was refused if a setter resolves an id to an ignored object | The object's varying members were compared. | The same | `ignoredObjectThatASetterResolvesIsNoChange` |
| A merge was refused for a visible ignored field with a varying initial value | The `DECLARED` scope had it, although the row did not. | Only `COMPLETE` has it, unless its setter or parameter is declared `WRITE_ONLY`. | `varyingIgnoredFieldThatTheRowLacksIsNoChange` |
| A merge was refused for a getter of the time or of a cache | Getters were compared if a field had no member of its name, which holds for renamed and ignored fields too. | That rule is removed. | `getterOfAnIgnoredCacheIsNoChange` |

**Cost.** A change of an ignored object, or of a scalar that only a getter shows, is [dropped](bug-typed-ignored-field.md) as in 0.4.0.
