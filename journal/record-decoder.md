# Decoding records without Jackson

## Problem

A typed lookup took three times as long as a raw one, and a typed point read twice (T4 allows 1.5). For each row of 100 bytes,
Jackson creates a parser and a context, and allocates about 1,100 bytes.

## Options

Earlier prototypes, as gains on a typed lookup of 10 rows at 1 million rows. Their driver is not in the repository.

| Option | Gain | Verdict |
|---|---|---|
| Blackbird | 1.01 | Reflection is not the cost |
| A handwritten reader on Jackson's parser | 1.19 | The parser's setup remains |
| dsl-json | 1.43 | Slower than the next two |
| fastjson2 | 2.00 | It accepted 9,609 of 200,000 mutated values that Jackson rejects or decodes differently |
| A cache of decoded records | 0.79-0.86 with uniform keys | A hit follows several cold pointers |
| Our own decoder, with Jackson as the fallback | 2.12 | Chosen |

## Design

`ReaderCompiler` composes one method handle for a record. The JVM compiles it as a whole, so a member name is a comparison with
one or two constants, and no value is boxed. If members are reordered, absent or unknown, `MemberCursor` indexes the rest of
the object once, and the same handle jumps between the values. There is no second decoder for that case.

The decoder never rejects a value. It declines, and Jackson then decodes the value or reports the error. It declines duplicate
members, coercions, malformed UTF-8, escaped surrogates, negative zero and instants with an offset.

It exists only if the mapper's result is known. Testing a mapper on sample documents would miss a deserializer that changes only
some values, so `StandardBindings` inspects the mapper instead. The deserializer of every type, the modifiers, the introspectors,
the changed features and the annotations must each be on an allowlist, and the creator must be the canonical constructor. Member
names, enum names and collection classes are taken from the mapper.

## Results

`PairedReads`, described in [the read path](read-path.md), one run for each size. These are CPU times on a busy machine, so only
the ratios compare. At 20 million rows the baseline is 0.2.0.

| | Gain, 2M | Gain, 20M | Time over raw, 20M: before | After | Bytes allocated, 2M: before | After |
|---|---|---|---|---|---|---|
| Typed point read | 1.57 | 1.43 | 1.71 | 1.22 | 1,599 | 767 |
| Typed lookup of 10 | 1.96 | 1.77 | 2.31 | 1.28 | 13,776 | 6,120 |
| Permission check | 1.78 | 1.67 | | | 17,993 | 7,837 |

A declined row is scanned twice; the prototype then ran at 0.82-0.85 of Jackson's speed. That cost, the speed on reordered members
and the added time of `Table.ofJson` were not measured for this version.

## Verification

`RecordDecoderPropertyTest` generates documents with boundary values, mutates their bytes, and requires Jackson's result for each
one that the decoder accepts. It also inverts every mapper and deserialization feature of both versions, one at a time.

- With `-Ddecoder.seeds=60000`, over 7 million documents showed no difference from Jackson 2.23.0 and 3.2.3.
- With 10,000 seeds, there was none from 2.19.2, 3.0.2 and 3.1.4.
- The test found each of six planted faults within 71 seeds: no overflow check, a fraction read as an integer, a repeated member,
  malformed UTF-8, a control character, and `FAIL_ON_NULL_CREATOR_PROPERTIES` on the allowlist.
