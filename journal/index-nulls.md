# Null fields, paths through arrays, and upgrading stored indexes

## Problem

In 0.2.0, three puts of `{"owner":"acme"}` passed `count_at_most 1` on an index of `/owner`, `/year`, and a unique index on
`/emails/address` accepted two rows `{"emails":[{"address":"x"}]}`. Neither row had an entry. `verify` agreed, because it
shares the extractor, and both checkers agreed, because their workloads had only flat values under single-field indexes.

## Where null entries are stored

A 0.2.0 mirror runs until its application is upgraded, and computes its ranges itself. Its `lessThan(x)` and `atLeast(x)`
together cover every position under the leading fields. So no encoding of null in the same tree is safe: one of the two
would return rows that lack the field, and a job that deletes expired grants could delete those without an expiry.
The options were compared by reasoning, and only the last was built.

| Option | Outcome |
|---|---|
| The same tree | Wrong ranges on 0.2.0 mirrors |
| Another terminator on the preceding string | Moves the wrong answer to ranges on that field; impossible after an integer |
| Wait until no 0.2.0 client is connected | Guards stay wrong meanwhile, and an old client can connect later |
| Rebuild under a new id with tagged fields | Twice the index memory on every mirror, and no safe time to drop the old copy |
| Changes that a 0.2.0 engine ignores | Digests and snapshots differ by version, and an old mirror's cache would lack members |
| A second tree that 0.2.0 takes for another index | Chosen. One stream, snapshot and digest; `AbstractView` merges the trees |

A scan or count of a compound index now also searches the null tree. A 0.2.0 mirror lists the null trees as indexes, and
cannot load more than 256 of both together. Nodes hide nulls from the reads of a 0.2.0 `StoreClient`.

## The encoding

Integers use every string of eight bytes, and stored entries cannot change while old mirrors read them. Null must therefore
sort beyond an extreme value together with whatever follows it, which reserves a prefix of the row key. Nulls first would
reserve leading zero bytes after `false`, and big-endian ids start with those. Nulls last reserves eight `0xFF`, which no UTF-8
text contains. Such keys are refused. `NullEncodingTest` checks the order and that no key of a tree is a prefix of another.

## Paths

- Fields through one array combine within an element. Their product would put `[{ann, admin}, {eve, guest}]` into the entry
  (eve, admin). Fields that end at arrays keep the product of 0.2.0, so an upgrade only adds members.
- A pointer through a scalar is an error, at the root too: a doubly encoded JSON value was otherwise in no index.
- The size of a product is computed before it is built.

## The upgrade

Membership stays a pure function of the definition and the row, as in [index-ownership.md](index-ownership.md). With a
cursor alone, a new write above it would still escape its guard. So the definition also has the revision at which the upgrade
began, and a row's `modRevision` tells which rules apply to it.

Violations are listed in a second pass, and only if the repair met one: during the repair, the first row of a duplicate pair
is still alone. The list is replicated and holds 20 rows. The pass pauses while it is full, so every violating row is named in turn.

### Queries during the repair

In 0.3.0 the index stayed queryable, so queries omitted rows, and count guards and unique checks passed. It now answers
`INDEX_NOT_READY` until every row has its entries. Options, compared by reasoning:

| Option | Outcome |
|---|---|
| Rebuild it as a new index | Deletes the two later phases, but one old violation fails the build, after which no write is checked for uniqueness. A build also accepts duplicates above its cursor |
| Refuse until the cursor has passed every row | A row that the index cannot interpret still lacks its entries |
| Refuse until no such row remains | Chosen. Puts under a unique index wait only for the cursor, or those rows could not be corrected |

## One parse for all indexes

`RowParser` retains the members whose names some covering index mentions, and only the offsets of scalars. Decoding them
during the parse would let a member that a building index cannot decode prevent the removal of the row from a ready one.

## What failed

- The first step of an upgrade wrote its members before the definition that creates the null tree. The engine dropped them
  silently, as it does for a failed index; `verify` found it in `IndexUpgradeTest` and `CompatibilityTest`. Definitions now come first, and a
  member of an unknown null tree is malformed data.
- `IndexUpgradeTest` first took 70 s, and pacing was the wrong guess. It waited for the last phase, which requires random
  writes to correct 750 violating rows.

## Trial with a running 0.2.0 mirror

`cli/src/test/compatibility/upgrade-indexes` (last present in 55b1310) upgrades three nodes with 300,000 rows, half of them without a year, and kills
the leader after the last restart.

| Reader | `acme` | `acme`, year from 2000 | Shared address |
|---|---|---|---|
| 0.2.0: running mirror, mirror loaded from a new snapshot, direct client | 150,000 | 150,000 | 2 |
| 0.3.0: mirror, direct client | 300,000 | 150,000 | 2 |
