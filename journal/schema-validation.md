# Checking values against schemas

**Problem.** A job misspelled `expiresAt`, and a permission check granted access years after that date. The store must reject such a row from any writer,
without letting a schema or a value stall the leader.

Patterns and six formats have since been replaced; see [the bug](bug-schema-accepts-invalid-rows.md).

## The library

networknt's `json-schema-validator` 2.0.8 is maintained, implements 2020-12 and uses the Jackson 2 that the project has; its 3.x line needs Jackson 3. No other library was run.
Reading its code showed what it does not bound or decide exactly:

| Finding | Remedy |
|---|---|
| `java.util.regex` backtracks, and recurses for each repetition of a group. | RE2/J, after a translation of `\s`, `.`, `\u` and classes from ECMA-262. It does not limit `((a{999}){999}){999}`, so the translation counts atoms. |
| 60 definitions that each name the next one twice take 2^60 steps. | Every keyword is wrapped, and charges a budget by the size of its node. Counting evaluation steps alone would miss a `maxLength` on 1 MiB. |
| `{"$ref": "#"}` overflows the stack, and so can preloading a long chain of references. | Cycles are refused, references are resolved from a queue, and the wrapper limits the depth. |
| `multipleOf` converts integers to doubles. `maximum` under `"type": "integer"` truncates `1e30` to a long. `const` and `uniqueItems` distinguish `1` from `1.0` inside containers. | The parser gives each number one exact node, and `multipleOf` uses decimals. |
| `uniqueItems` compares the member values of an object, and takes quadratic time on colliding hashes. | Replaced. |
| `maxContains` below `minContains` rejects values that are no arrays. Counts are truncated to an int. | `contains` alone applies both, and larger counts are refused. |
| `date-time` accepts trailing text, `duration` accepts `P`, and `email` refuses unlisted top-level domains. | These formats follow their RFC grammars instead. |
| A `$dynamicRef` without an `$id` throws a `NullPointerException`, which stopped each leader in turn. The meta-schema skips a `$ref` target inside an annotation. | Documents get a base IRI, targets are checked too, and any exception is a refusal. |
| Unknown keywords and formats are ignored, as the specification allows. | Refused: `requierd` is the same mistake as `expireAt`. |

The budget counts nominal time, as `CostMeter` does. A wall-clock limit would let a row pass on one leader and fail on the next.

The 2020-12 files of the public test suite were not at hand. `SchemaSuite` ran its draft 7 files (release 2.0.0, with the optional ones): 426 tests agreed, 135 had a refused
schema (draft 7 syntax, remote references, unsupported formats), and 5 differed where 2020-12 differs (siblings of `$ref`, content keywords). The `maxContains` defect was found
by running it on random schemas, with the answers of Python's `jsonschema`.

## Where a value is checked

Every written row passes `CommitDraft.buildChangeSet`, under the catalog of its draft. That is on a client loop for a prepared write and on the worker for an expensive one.
The core loop builds the draft again if a row has changed meanwhile, for a rejection, and for every cheap etcd write.

| Option | Result |
|---|---|
| Send these to the worker | Not built: the worker takes one request at a time at the background rate, which would cap hot rows and etcd. |
| Pass "already checked" along with the request | Needs a path for each of the three cases. |
| Keep recent results by schema and value | Chosen. The receiving thread fills the table, and the core loop finds the result. A hit is charged like a check, so the table changes no decision. |

## Existing rows

An index build reads the pending state in each step, and commits each step, because its entries must agree with concurrent writes. A check needs neither: once its entry is
committed, every write must satisfy the schema, so a row that passes at any later revision stays valid. It therefore scans published views, and commits its cursor every 2 s.
A check has an id, because a drop, an invalid write behind the cursor and the same schema again would otherwise look like one uninterrupted check.

## Measurements

`journal/drivers/time-schemas-and-expiry`, on three cores that other programs also used, one run each. The schema has a pattern, an enum and a `date-time`.

| Rows | Nodes | `schema set` |
|---|---|---|
| 20 million | 1 | 48.5 s, or 2.4 µs a row with its scan |
| 1 million | 3, and the leader is killed after about 3 s | 6.1 s |

The check uses one thread, the leader's worker. More threads would shorten it, but take processors from commits; nobody waits for it but the operator.

`bench fleet --mirrors 2 --records 200000 --rate 1500,... --schemas false,true` saturated those cores. Its last four phases had a p99 of 254 ms without schemas, 152 with, 60 without and 85 with,
and the first four were still compiling. That compares nothing, so the effect on p99 and capacity needs a run on quiet cores.

One such run at 33c5521d, on 32 cores, with `fleet --mirrors 8 --read-rate 1000 --warm-up-seconds 15 --seconds 6 --schemas false,true` and each rate twice:

| p99, ms | 6,000 a second | 70,000 | 80,000 | 90,000 |
|---|---|---|---|---|
| Without schemas | 6.3 | 24 | 12 | 13 |
| With them | 5.9 | 78 | 16 | 180 |

The p99 is the same at 6,000. The capacity was 80,000 against at least 90,000, so the goal of 90% is not shown; the phases at 70,000 followed a twelvefold step.
