# A typed read returned a value that its query missed, and a merge dropped a change, for members that the index check did not see.

Models checking the typed-table fixes found these classes.

| Class | Cause | Fix |
|---|---|---|
| A record constructor that edits a collection in place | The record decoder compared the argument with itself. | It records each collection's elements and compares them after the last constructor. This costs an array for each collection. |
| A record with a computed getter, in a row without that member | Rows of the record decoder skipped the index check. | Such records are encoded again on each read. |
| A record with a converting `getEmail()` beside its component `email` | The record decoder compared `email()`, but the mapper writes `getEmail()`. | Such records are encoded again too. |
| `allowSetters` | No scope wrote the member, so a merge also lost its change. | The wide scopes allow its getter. |
| A creator parameter `owner_email` with a field `ownerEmail` | Jackson does not link them. | The complete scope links resembling names. |
| A setter-only back reference | The complete encoding recursed to the depth limit, and the check fell back to a narrower scope. | It omits references to enclosing objects, and stops at once on a cycle through a collection. |

A field with an unrelated name [stays unchecked](bug-typed-varying-members.md#open-cases). `ApplicationCodeTest` shows each case.
