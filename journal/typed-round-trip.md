# A class that does not round-trip

## Problem

With plain use and no error, a typed put of 0.5.0 dropped `setAdmin(false)` and a private `revoked` field, a removed team member came back
through a getter's view, initial elements returned, and a query missed a row whose indexed getter was outdated. Twelve fixes had each inferred
more from a class's shape, and each review found further classes. About twenty stayed open as expected failures.

## What had failed

| Attempt | Why it failed |
|---|---|
| Encode unwritten members with a wider mapper, and compare the JSON (0.5.0) | It saw nothing in builders, renamed, transient or ignored fields, or beside a member that cannot be encoded. It refused valid merges beside a random value. |
| Skip a getter-only collection whose result is identical to another member (0.5.0) | A view is not identical to its source, and initial elements look like a copy. It buffered each object: 3.7 µs instead of 1.5, and quadratic in the depth. |
| Exempt an indexed getter's stored result, and count or probe the elements that lack one (0.5.0) | `isExpired()` and an outdated `getDomain()` look the same. |
| Keep a weak snapshot of each object read, and decode up to 32 times to find random values (55c914da) | 6.9 µs instead of 2.4 for a read, up to 9 s for a put, and a copied object was still missed. |
| Decode with sentinels in place of unwritten members (4ac15281) | Setters acted on values that no row holds. Merges took 2 to 8 times as long. |

All of them tried to accept a class whose meaning only its code knows.

## Rule

1. `ClassCheck` asks the mapper's actual serializers and deserializers which members they write and read. A getter-only collection refuses the
   class. A member that is only read refuses its puts. An index on a member that is not both refuses its queries: `ofJson` knows no indexes, and
   a check in each put would cost a `StoreClient` a request.
2. Each put reads its own row, and `ValueComparison` compares the result with the caller's object by reflection. A shape proves nothing: a salting setter, a
   masking accessor and a subclass in a field of its superclass all look ordinary.

The comparison replaces the verification of merges too, and the analysis of omitted members: a put that fails it tries again with all non-null members, and then with all.

| Question | Choice | Reason |
|---|---|---|
| `equals` or JSON instead of fields | Fields | `equals` often compares only an id, and JSON lacks exactly what is lost. `equals` remains for fields that cannot be opened. |
| Sets and maps | Pair elements by a structural hash, then try the rest | Elements may lack `hashCode`. A plain search is quadratic. |
| Cycles | Assume that a visited pair is equal, and undo the assumptions of a failed trial | A stack of ancestors is exponential in a clique. |
| Times | The same instant, in a zone with the same rules | Another zone and a truncated fraction were accepted at first, because mappers do both by default or by a common setting. But a `notBefore` then began early, and `getDayOfWeek` changed. |
| Sets | Decode every `HashSet` as a `LinkedHashSet` | Refusing an ordered set in a field of type `Set` would refuse Kotlin's `setOf`. A merge ignores the decoded order where the new value's set has none; the first attempt saw a reordering there. |
| Classes below a custom deserializer | A modifier in the table's own copy of the mapper checks each bean deserializer as it is built | It costs a read nothing. Walking each decoded object would also refuse classes that the deserializer builds correctly by hand. |
| A getter's default for null | Accept only an empty collection | A `Boolean` that is null for "inherit" would be stored as false. |
| A builder method without a getter | Accept, unless the class has an excluded field and the method adds to no collection | Lombok's `@Singular` generates one, and the comparison sees every other effect. |
| `""` or `[]` under `NON_EMPTY` | Store it | It read back as null, which may mean "no restriction". |
| A class that cannot be decoded | Refuse the put | One such row fails every query of its table that returns it. |

## Attempts to break it

A model tried about 50 further classes under both Jackson versions. These defects were found and fixed, and are in `RoundTripTest`:

- A `transient boolean isActive` behind `isActive()` and `setActive` was skipped, so an omitted `false` read back as true. If a class has an excluded field, the getters of its stored members are compared too.
- The fields of an application's own `AbstractList` were skipped.
- An unwrapped record component under Jackson 3 counted as an unwritten member.

The comparison also refused a class in our own `QueryConversionTest`, which wrote epoch milliseconds and read them as seconds.

A second model put and merged about 90 values on a running cluster, with this version and 0.5.0. The classes were generated by Lombok 1.18.42, Immutables 2.11.6 and
AutoValue 1.11.0, or held Guava collections, back references, sealed interfaces and generics. Jackson 2.19.2 gave the same results as 2.23. Jackson 3 refuses the generated builders for their Jackson 2 annotations, as in 0.5.0.

| Found | Decision |
|---|---|
| A merge ignored the order of a map's keys, so `putFirst("eve", "deny")` was stored after `"*": "allow"`. A row without unknown members kept it. | The merge applies the order, unless the map is a `HashMap`, `ConcurrentHashMap` or `Map.of`. The first fix missed edited array elements and elements that differ only in that order, hence the property test. Comparing the order in each put would refuse every mapper that sorts keys. |
| A case-insensitive `TreeSet` of denied users read back as a `HashSet`. | A lost comparator is refused, although some only order their elements: nothing shows which. Natural order is accepted. |
| Lombok's `@Singular` beside a cached hash or an ignored field made the class read-only. 0.5.0 stored it correctly. | A builder method whose plural is a collection property is accepted. An irregular plural is still refused. |
| A time reads back in the mapper's zone, so its hour and date change; a format without a fraction moves it by under a second. | Refused, with the settings that keep it. The cost: `OffsetDateTime.now()` with Jackson's defaults fails on a host outside UTC. |
| A `LinkedHashSet` in a field of type `Set` reads back unordered. | It keeps its order. Jackson 3 decodes a `Set` of enums as an `EnumSet`, so another order of those is refused. |

Lombok's `@Jacksonized` with `boolean isAdmin` lost that field in 0.5.0, and is now refused. No edit of a default, alias, any-setter or set of records was lost.
No further mechanism was found to be redundant: the large ones check reads or keep unknown members, and the comparison sees neither.

A put still loses what the application declares unstored, and behavior that belongs to a collection's class, such as a capacity. What a custom deserializer does with its tokens is the application's code, and no read can check it.

A value declared as `Object` may read back as its JSON, and at first that also held for keys: a `Map<Object, V>` with the key `1` or a `UUID` read back with a `String`, so `get` missed a deny rule.
A `Set<Object>` had the same flaw in `contains`, even for a small `Long`. Keys, and the elements of a decoded `Set`, must now keep their class. The comparison sees no declared types,
so this also refuses a map with integer keys inside a value declared as `Object`. We accepted that: its reader would miss the same lookups.
A second reader found the same miss one level down: `Set<Key>` with `record Key(Object id)`, a set of lists, and a `Timestamp` in a `Set<Date>`. Such an element must now equal its decoded form,
unless its class compares by identity. A set that is itself declared as `Object` or `Collection<Object>` still reads back as a list of JSON values.

## Cost

`CodecCost` in the client's tests loads 0.5.0 and this version into one JVM and alternates them every 10 ms. These are the ratios of the medians, new over old, in
three runs on 4 cores of a busy machine. The absolute times varied twofold between runs.

| | Read | Replace | Merge | Merge with an unknown member |
|---|---|---|---|---|
| Decodes and encodes for a bean, 0.5.0 | 1, 1 | 1, 3 | 3, 7 | 5, 17 |
| Decodes and encodes for a bean, now | 1, 1 | 1, 2 | 2, 3 | 2, 4 |
| Encodes for a record, 0.5.0 and now | 0, 0 | 2, 1 | 6, 2 | 16, 3 |
| A bean of 5 members | 0.85, 0.83, 0.80 | 0.92, 0.73, 0.82 | 0.55, 0.52, 0.51 | 0.49, 0.49, 0.50 |
| A record of 5 members | 1.05, 1.03, 1.11 | 1.03, 0.76, 1.06 | 0.49, 0.48, 0.50 | 0.41, 0.40, 0.44 |
| A record with a list | 0.78, 0.92, 0.45 | 1.10, 0.92, 0.94 | 0.44, 0.41, 0.42 | 0.42, 0.41, 0.41 |
| A set of 1,000 records | 0.97, 0.90, 1.15 | 1.34, 1.26, 1.43 | 0.59, 0.58, 0.61 | 0.57, 0.55, 0.58 |

- A bean's read gains because a row that equals its encoding needs no scan.
- A list gains because the record decoder takes no snapshot of it if the record's bytecode calls no method in a constructor or accessor.
- The read of the plain record runs the same decoder in both versions. Removing its constructor checks altogether changed nothing
  (181, 116 and 199 ns against 182, 116 and 190, with a driver that was not kept), so they do not explain why typed lookups became slower after 0.4.0.
- The key order and comparator checks came later. In one run against the build before them, 11 of the 12 puts took 0.87 to 1.07 times as long and one 1.47; the unchanged reads varied from 0.97 to 1.13.
- Replacing a large set is slower, because the comparison hashes and pairs its elements.

## Tests

`RoundTripTest`, `CollectionOrderTest`, `TimeRoundTripTest`, `NestedClassCheckTest`, `UnstoredIndexTest`, and `TypedQueryTest` for a running cluster. On the jars of 0.5.0, 95 of the 136 cases of `RoundTripTest` fail.
