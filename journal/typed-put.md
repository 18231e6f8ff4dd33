# What a typed put keeps

## Problem

Trials of 0.2.0 found four wrong results. Replacing ann by eve in `{"delegate":{"user":"ann","canUnlock":true}}` gave eve
`canUnlock`, because a nested object was identified by its path and an array element by its first member. Updating one member
stored an absent `long expiresAt` as 0. A `count` over the table turned a later blind put into a merge, because the decision used
the read set. Jackson 3's `@JsonNaming` was ignored, so a stored member decoded as null.

## When a put merges

These options were compared by reasoning; none was timed.

| Option | Problem |
|---|---|
| Always read the row and merge | A round trip for each put on a `StoreClient`, conflicts between blind writers of one row, and `BulkWriter` cannot follow. A correct 0.2.0 program that overwrites ann's row with eve's would start to pass ann's unknown members on. |
| Never merge, and add an `update` method | Every documented read-modify-write would start to drop members |
| **Merge if the body has received that row or guarded its revision; add `replace`** | A value read outside the transaction and put blindly replaces the row, as before. That pattern also loses concurrent updates. |

## What survives

JSON cannot tell an edit from a replacement, so the merge refuses where it has no `id`. Three cases go beyond the reported ones:

- An unchanged `rights` object with unknown members, inside a delegate whose `user` changes, passes to eve just the same. An object
  without an `id` may therefore change only in the members that contain the unknown data.
- An unknown enum constant that the mapper reads as a default passes on in the same way, so it counts as unknown data.
- Moving an object to another member is a removal and an addition, and would drop its unknown members. Refusing all removals
  would block revocations, so a removal is refused only together with a new object.

## Telling what the class knows

| Option | Problem |
|---|---|
| Compare the stored JSON with its round trip only (0.2.0) | An alias, or a null under `NON_NULL`, looks unknown; a map looks like an object and a set like a list |
| Change one member and decode again | One decode of the row for each member |
| **Record the Java value behind each object and array while encoding, and ask the mapper for its properties** | Needs an adapter for each Jackson version |

Sets and constructors reorder arrays. An element is paired with its round trip by a scalar that only it has, and otherwise by
decoding it alone in its document. Every merged document is decoded and compared with the new value. A row that equals its
round trip skips all of this.

`JsonMergePropertyTest` edits random documents directly, so it knows each object's identity, and requires the put to store exactly
the edited document or to be refused exactly when the rule says so.

## Two Jackson versions

`ofJson` takes the mapper as an `Object`. With one overload for each version, reflection over `Table`, which Spring applies to
every bean, would need both on the class path. Annotations of the other version are refused, not translated: a serializer class
of one version cannot run in the other.

## Instants in indexes

`Instant.toString()` omits trailing zeros, so `12:00:00Z` sorts after `12:00:00.500Z`.

| Option | Problem |
|---|---|
| Override the format of the application's mapper | Equality and unique indexes would miss the rows that the same program wrote with 0.2.0 |
| Nine fraction digits in the default mapper; detect any other mapper's format and refuse the bounds that it cannot answer exactly (built first, 4bdb4e7) | A row imported with other fraction digits was silently missed. Spring Boot's default format supported only whole-second bounds. |
| **An instant field type that the store parses** | A 0.2.0 mirror cannot decode a new type, so the definition says string and marks the field in bytes that such a mirror only stores |
