# Spellings in typed rows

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

An absent primitive still decodes as 0, which a query for 0 misses. Failing it would let a new index on a new member make every
older row unreadable.

The record decoder needs no scan. It declines a UUID in upper case and a name that resembles a component, and its property test
runs the scan on every document that it accepts. That test now finds the families of features in Jackson's jars.

## Cost

`SpellingCost` in the client's tests decodes one row of five members, alternating with and without the check. Medians in ns from three
runs on a busy machine, so only the ratios compare.

| Class | Without | With the check | Ratio |
|---|---|---|---|
| A record, read by the record decoder | 187, 194, 184 | 186, 194, 184 | 1.00 |
| A bean, read by Jackson | 360, 441, 456 | 539, 602, 689 | 1.37-1.51 |
| The bean, when the scan still copied UUIDs and enum names | 498, 404, 483 | 822, 658, 789 | 1.63-1.65 |

## What failed

- The subtypes of a generic class include its raw self, whose `Object` members made every member ambiguous and so unchecked.
- Jackson 3 keeps a builder's `JsonReadFeature` in the configuration, not in the factory. The test of all families found it.
