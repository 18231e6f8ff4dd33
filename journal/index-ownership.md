# Who derives index entries

## Problem

Direct writers change the same rows as the mirrors' transactions, and P4 requires every index lookup to
agree with the rows at its revision. Somebody has to compute the index changes of a writer that knows
nothing about indexes.

## Options

These were compared by reasoning. Only the last was built.

| Option | Outcome |
|---|---|
| The writer adds index keys to its commit (FoundationDB's Record Layer) | One writer that bypasses the library corrupts the index |
| Each mirror derives entries while it applies (tailetc's watch callback) | The store cannot validate a read of an index entry or enforce uniqueness, and every mirror parses every value |
| Application code runs in the store | Deploys of the application become deploys of the store |
| The leader derives entries from declarative, replicated definitions | Chosen. A value is parsed on one machine, and replicas apply explicit member changes |

The price is that an index field can only be a JSON Pointer or a key segment, and that the leader parses the
old and the new value once for each index that covers the key (since 0.3.0 once for all, see [index-nulls.md](index-nulls.md)).

## What a building index contains

The first plan was that writes maintain an index from its creation. Then a row above the backfill cursor may or
may not be a member, depending on whether it was written since. Every removal would need a lookup or would have to
be a tolerated no-op, the pending member counts that unique checks rely on would be wrong, and `verify` could not
say what a building index should hold.

Instead an index holds exactly the rows below its cursor. A write above the cursor is still parsed, so that a
malformed value is rejected and cannot fail the build, but it adds no member: the backfill reaches it later.
Membership is a pure function of the definition and the rows. One consequence: a duplicate written above the cursor
of a building unique index fails the build, as an older duplicate would, instead of being rejected.

A step reads committed plus pending rows. A step that read only committed rows would index the old value of a row
whose update is ordered just before it. `IndexBackfillTest` races steps with updates and leader changes.

## Details that would have given wrong answers

- Java encodes an unpaired surrogate (`"\ud800"`) as `?`, so two different strings would share an entry. Such a
  value is rejected.
- Jackson detects UTF-16 by default, and can refuse a document because of names that its factory saw earlier. Both
  are disabled: a value that was accepted once must parse again when its members are removed.
- Uniqueness is checked on the state after the whole commit, so two rows can swap values.
