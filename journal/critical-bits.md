# Searching a leaf with one row key

## Problem

A leaf holds row ids and no keys. An insertion therefore bisected it through about 6.5 rows, at two dependent cache misses each: 20 to 23% of a bulk row's
cost [in a mirror](cheaper-apply.md#where-the-time-went). The misses already overlapped at this processor's limit, so only their number could fall. T5 leaves no memory for keys in leaves.

## Options

| Option | Verdict |
|---|---|
| Two key bytes in each member | Not built: about 5 more bytes a row, computed |
| An order-preserving digest in a member's spare bits | Not built: 6 to 12 raw bits do not separate hexadecimal keys, and each split would have to read all keys to rescale them |
| Interpolate between the separators | Not built: an estimated four reads instead of 6.5, and more computation for each |
| Compare the ids of loaded rows, which are in key order | Not built: nothing for new rows, and ids could not be reused |
| The index of the bit in which a key first differs from its predecessor's, in six spare bits | Chosen. One scan of the run finds the only row to compare, whatever the keys' distribution |

On paper the scan, at about ten instructions a member, took back most of the saving, and we had rejected the design at an expected 7%. A prototype of 60 lines then gained 12 to 13% on insertions.
It lost 23% on ascending keys, so a search tries the last member first when recent insertions have appended.

Leaves are annotated when they split, and keep their bits through later splits. The loader does not annotate: it builds index leaves before their rows exist, and a further pass would add an estimated 0.8 s to a start with 20 million rows.
So a table that grows gains, and the moves in a table that a mirror loaded do not. Leaves with a row id from 2^26 on are not annotated either.

## Results

Speed-ups over the commit before, from [the same driver](cheaper-apply.md#results), one run each:

| Data | Insertions | Moves | Deletions | Mix | Ascending keys |
|---|---|---|---|---|---|
| 2 million rows | 1.14-1.20 | 1.09-1.12 | | 1.02-1.06 | 0.96 |
| The same, with no leaf annotated | 1.00-1.06 | 1.01 | | 0.96-0.99 | 0.97 |
| 1 million, with a row history | 1.14 | 1.11 | 1.02 | 1.08 | 0.99 |
| 1 million, `-DkeysPerDirectory=40`, where most neighbors differ beyond the seven bytes that the bits cover | 1.10 | 1.09 | 0.99 | 1.03 | 0.93 |

Ascending keys and index builds lose 0 to 7% of what the earlier changes gained. Scanning two members for each load gained 1 to 2%, and was not kept.

In the last row's run, lookups took 0.91 of the speed of 43dd4be0. They use no critical bit. In six further comparisons, with the default keys, they were at 0.99 to 1.04,
and the slowest had allocated 500 more bytes, which suggests a difference in the compiler's escape analysis.

## Tests

The digest ignores order, so it cannot detect a misplaced member. `CriticalBitsTest` compares the order, the searches and every stored bit with a model, for eight shapes of keys.
It caught three planted faults: the wrong bit kept after a removal, annotations kept for a key outside the window, and a group of equal words that ends too early.
`TreeStructureTest` caught a fourth, in the branches: a parent that keeps a child's old separators.
