# A schema accepted rows that its patterns or formats forbid

A model testing real nodes found it without any fault: `^([Tt]ruck-\d+|T\d+)$` saved `t5`, and `^[^\p{So}]+$` an emoji. `uri` took a port of letters, and `hostname` 304 characters or an invalid A-label.
`\p{Script=Greek}` and `a@[ipv6:::1]` were refused.

**Cause.** Patterns were translated token by token for RE2/J 1.8, which merges `[Tt]` with `T` when it factors alternatives, and has old Unicode tables. The translation passed on syntax that only RE2 has.
Six formats were the library's, which deviate from their RFCs. Only the draft 7 files of the public test suite had been run.

**Fix.** `PatternParser` implements the grammar of ECMA-262 in Unicode mode, and `EcmaPattern` simulates its automaton. `AddressFormats` and `Hostnames` follow the RFCs.
[Changing the rules of stored schemas](schema-rule-upgrade.md) describes the upgrade.

| Option | Result |
|---|---|
| Keep RE2/J behind a complete parser | Not built. The parser is most of the work, and the answers would still depend on RE2/J's simplifications. The automaton has 120 lines. |
| The JDK's Unicode tables | Not built. They lack `Script_Extensions` and most binary properties, and nodes on two JDKs would disagree. |
| ICU4J 78 | Chosen. It also checks A-labels. It adds 15 MB to the installation; the `revmirror-server` jar omits its locale data. |
| Accept harmless syntax such as `\-` in new schemas | Rejected: Unicode mode refuses it, so other validators of the same file do. Stored schemas keep it. |
| Run a stored pattern with such syntax on RE2/J | Rejected: `^([Tt]ruck\-\d+\|T\d+)$` would still save `t5`. The parser has a mode for that syntax. RE2/J runs only what that mode refuses, and the random test found one such construct, `\u12`, which was added. |

**Checks.** With `-Dpatterns.scale=15`, 300,000 random patterns with 16 inputs each had the answers and refusals of Node.js 20.20, and so had every name of a property and 300 whole tables.
V8 starts a search inside a surrogate pair, so the oracle anchors its own. `SchemaSuite` ran the 2020-12 groups of the JSON-Schema-Test-Suite (8f7e745e), the optional ones included:

| | Agreed | Mismatched | Refused schema |
|---|---|---|---|
| 0.6.0 | 1,886 | 31, all of formats | 502 |
| Now | 1,917 | 0 | 502 |

A million random strings each for `uri`, `uri-reference` and `ipv6` had the answers of a literal translation of RFC 3986's ABNF, in a run that is not part of the tests.

The refused schemas have another format, a remote reference, an unknown keyword or another `$schema`, as documented. Three deviations from the ABNF remain on purpose:
an octet with a leading zero, a duration in lower case and a string of over 320 characters other than a URI are invalid.

**Cost.** One check with its parsing, by `drivers/SchemaCosts.java`, once, both versions at the same time on four shared cores:

| Check | 0.6.0 | Now |
|---|---|---|
| `^[a-z]{3}-[0-9a-f]{8}$` | 783 ns | 534 ns |
| `^\p{L}{1,64}$` | 1,026 ns | 1,194 ns |
| `uri` | 1,136 ns | 983 ns |
| An unanchored literal in 100,000 characters | 0.16 ms | 1.07 ms |
| 2,000 live atoms on 40,000 characters (161 ms nominal) | 1.44 s | 0.78 s |

**Tests.** `EcmaPatternTest`, `AssertedFormatsTest`, `CompiledSchemaTest.patternHasItsEcmaMeaning`, the recheck tests of `SchemaTest`, and `cli/src/test/compatibility/upgrade-schemas`.
