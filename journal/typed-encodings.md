# Non-canonical encodings in typed rows

## Problem

An index holds the stored text, and Jackson reads many texts as one value. A grant whose UUID was stored in upper case decoded to
a value whose query missed it, so a revocation left it in force. `expires_at` gave `expiresAt` 0, and `1` or `admin` gave some enum
constant. The record decoder also ignored Jackson 3's enum and date features, because its inspector listed three families only.

## Options

Compared by reasoning; only the last was built.

| Option | Verdict |
|---|---|
| Normalize in the index | The store knows no classes, and case matters in a string that merely looks like a UUID |
| Encode each decoded value again, and compare | Covers custom types, but adds an encoding and usually two trees to each read, and cannot tell a misspelled name from an unknown one |
| Strict deserializers on a copy of the mapper | Cheapest, but written once for each Jackson version, and a subclass of the mapper may not be copyable |
| Refuse every alias, or every query on an aliased member | Breaks programs whose aliases are unindexed, or no longer stored |
| Scan the bytes after the mapper, guided by its description of the class | Chosen |

A guess always fails. A spelling that the application told its mapper to accept fails only if an index reads that member. The
catalog is consulted only for such a row, so a direct client sends no further request for an ordinary one.

The record decoder needs no scan. It declines a UUID in upper case and a name that resembles a component, and its property test
runs the scan on every document that it accepts. That test now finds the families of features in Jackson's jars.

## Defaults and other classes

At first an absent primitive still decoded as 0, so that a new index on a new member could not make older rows unreadable. But a
query for 0 missed those rows, as it did for a field's initial value and for a `Locale` stored as `EN`.

The scan now collects the members that it cannot judge: absent, null, or of a JDK class without a check of its own. If there are any, the
decoded value is encoded again, and `IndexKeyCheck` runs the store's own key extraction on both documents. The stored row must have
every key of the encoding. The record decoder declines a row that lacks a primitive, or whose constructor replaces a null.

| Option | Verdict |
|---|---|
| Fail every absent indexed primitive in the scan | Misses initial values, and fails members of other subtypes. Under `@JsonInclude(NON_DEFAULT)` it refuses rows that the library wrote. |
| One check for each JDK class | Never complete, and the versions differ: Jackson 2 writes `en_US`, Jackson 3 `en-US` |
| Read the catalog first, and encode only if the member is indexed | Cheaper on a mirror, but a direct client would send a further request for every bean with a null member |
| Encode first, and read the catalog only if the bytes differ | Chosen. A row that the mapper reads costs one encoding more if it has such a member. |

That still missed about twenty forms, among them `NON_DEFAULT`, `@JsonUnwrapped`, type ids, array shapes and the application's constructors. A case for each
form failed in every review. The scan now defers nothing: every row that the mapper reads is encoded again without `@JsonInclude`, and must have each index key of
that encoding. A row that equals the encoding skips the scan. The record decoder declines a row whose constructor changes a component or edits a collection.
A member that is only read [cannot be queried](typed-round-trip.md).

## Cost

`SpellingCost`, in the client's tests at 3261f577, decodes one row of five members, alternating with and without the check. Medians in ns from three
runs on a busy machine, so only the ratios compare.

| Class | Without | With the check | Ratio |
|---|---|---|---|
| A record, read by the record decoder | 187, 194, 184 | 186, 194, 184 | 1.00 |
| A bean, read by Jackson | 360, 441, 456 | 539, 602, 689 | 1.37-1.51 |
| The bean, when the scan still copied UUIDs and enum names | 498, 404, 483 | 822, 658, 789 | 1.63-1.65 |

The check of defaults was timed on a busy machine, where separate runs of `SpellingCost` varied twofold. With its record and row, and
both versions alternating in one JVM, the record decoder took 220, 192, 205, 160 and 166 ns before, and 249, 184, 194, 167 and 174 ns
after. That driver was not kept. For the bean, the ratio in `SpellingCost` went from 1.18-1.40 to 1.31-1.57 in five runs each. Rows with
an absent or null member were not timed.

## What failed

- The subtypes of a generic class include its raw self, whose `Object` members made every member ambiguous and so unchecked.
- Jackson 3 keeps a builder's `JsonReadFeature` in the configuration, not in the factory. The test of all families found it.
