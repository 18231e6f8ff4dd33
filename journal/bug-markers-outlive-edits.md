# A set update missed an unmarked element, and a marker outlived its meaning

Found by models that tested [implied members](implied-members.md), before any release had them.

| Symptom | Cause | Fix |
|---|---|---|
| An untyped removal of `{"user":"bob"}` succeeded and kept an unmarked `{"user":"bob","active":true}`. So did a removal by a class that lacks `active`. | Only further members that are `false`, 0 or empty were refused | A removal that finds nothing is refused for any further member |
| The same for `{"user":"bob","admin":false}` and a stored `{"user":"bob"}` | Members of the argument were not considered | It is refused if they are `false`, 0 or empty |
| An untyped addition repeated `{"user":"bob","admin":false}`, and a removal then took only one of the two | An addition, and a removal that found an element, checked nothing | Both are refused; a removal also takes the unmarked copies of a marked element |
| After a text edit of a marked value, a removal deleted that element for the one with the default | The marker was the same for every value | It encodes the value; two marked members must also have equal values |
| The same after a tree, a patch, a text edit or a 0.6.0 client changed the subtype | Nothing told them which member is the type id | The type id has a marker with a checksum, and the markers in its object depend on it |
| A 0.6.0 client's commit over 70 marked rows of 209 kB took 7.5 s on busy processors, and failed with `OVERLOADED` | `MarkerTransfer` built two trees and encoded twice | It compares and copies by offsets |

The refusals make a lost marker harmless, so every rule now drops a marker when in doubt. A typed argument starts with two spaces.
The leader then knows that a missing member is no default of that class, and refuses neither an addition nor a further key of a nested map.

## Could the markers go?

These were compared by counterexamples. Only the last was built.

| Option | Counterexample |
|---|---|
| No markers, and the refusals alone | Each removal by a 0.6.0 application is refused once a newer one has put the row. |
| No markers, and an argument matches any element that includes it | Removing `{"user":"bob"}` deletes `{"user":"bob","admin":true}`. |
| An untyped put strips the markers | A put of text does not read back. |
| A checksum of the whole object | Every update of a sibling must renew it, and then renews it for a new subtype too. |
| Drop the markers of an object whenever one of its strings changes | A 0.6.0 application cannot remove an element that it has renamed. |
| Mark only the defaults on which all subtypes agree | Subtypes by class name cannot be listed, and a later one can disagree. |
| **A marker that depends on its value, and one on the type id** | See below. |

The first version refused an exact removal of `{"user":"ann"}` beside `{"user":"ann","level":0}`, although the matched element had `level` marked as 1. The property test found that.
That test allowed no refusal while the element is present. It now allows one only beside the same element with a boxed 0, and then requires an explicit argument to succeed.

## What remains

- Without a class or a marker, `{"user":"bob"}` and `{"user":"bob","active":true}` are the same object for one application and two for another. An addition of the first repeats the second,
  and a removal of the second misses the first. A refusal there would hit ordinary updates, and no argument could avoid it.
- A subtype that no member names has no marker: a wrapper object or array, deduction, or a custom deserializer. A text edit of it keeps the markers, and so can a tree or an older client. Only an untyped argument trusts them.
- The checksum has 16 bits, so one edit in 65,536 of a value other than a boolean or a zero keeps its marker.
- A value guard without a class fails on an unmarked default. It stores nothing.

`JsonUpdatesTest` has an expected failure for each of the first two.

## Cost

A removal of an absent element now fails beside one that includes its members. A marked `true` takes one more byte, another value that is no zero 16 more, and a type id above a marker 19.

`restoreMarkers` took these times in ms, as the third call in one JVM with 12 CPUs of a shared machine.

| Put over a marked row | Before | After |
|---|---|---|
| 68,000 equal objects, 952 kB | 218 | 35 |
| 52,000 different objects, 925 kB | 311 | 54 |
| A map of 55,000 objects, 924 kB | 273 | 151 |
| 470,000 numbers, 940 kB | 175 | 28 |

The first row had been reported to take 10 s on a cluster, which suggested a quadratic step. That guess was wrong: the old code was linear, and that put took 0.7 to 0.9 s on busy processors.
The 7.5 s above were measured with an intermediate version that still built trees, on overloaded processors.
That put now takes 0.2 s on 12 CPUs, as does the commit over 70 rows. On eight processors that other jobs overloaded, the commit took 0.4 to 3.3 s. `journal/drivers/MarkerTransferCost.java` prints the table.

**Tests.** `JsonUpdatesTest`, `MarkerTransferTest`, `ImpliedMembersTest` and `SetUpdatePropertyTest`.
