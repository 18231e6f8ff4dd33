# Open: a valid merge is refused if two decodings of its row differ.

**Found** by a model testing typed transactions. No data is lost.

| Class | Symptom | Why it is not accepted |
|---|---|---|
| The setter of a write-only member salts its argument | Every merge into a row that stores the member is refused; 0.4.0 saves it. | An unchanged and a changed password both differ from a second decoding, so accepting one drops the other. The error and the manual name the remedy. |
| A getter returns `unmodifiableCollection` of a `HashSet` of objects without `hashCode` | Merges are refused at random, as in 0.4.0. | The same wrapper class can hold a list. Treating it as unordered would drop a reordering of that list. |

**Tests** in `UnwrittenMemberCheckTest`: `refusalOfASaltingSetterNamesTheRemedy`. Expected failures: `mergesBesideAnUnchangedSaltedMember` and `mergesBesideACollectionViewOfAHashSet`.
