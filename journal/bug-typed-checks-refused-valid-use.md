# The stricter typed checks refused reads and writes that were correct in 0.4.0.

A model checking the typed-table fixes found these by running the same classes with both libraries.

| Refused | Cause | Fix |
|---|---|---|
| Reading or editing a row with a getter such as `isExpired()` | Its stored value differed from the current one. | A stored computed member is neither compared nor unknown. One that another writer stored wrongly cannot be told from it. |
| A blind put on a loading mirror | The check read the indexes. | Without them, the write stores every omitted value and skips the check. |
| A put of an indexed `false` under `NON_DEFAULT` | The row lacked the member. | The encoder stores it. |
| An omitted null that the class replaces or rejects | It would not read back. | It stays omitted, as the class asks for its default. |
| A merge of a class with a random initial value in an unwritten field | Two decodings were compared. | A field that merely has a setter is compared only if the row has its name. A declared write-only member [is still refused](bug-typed-varying-members.md). |

A merge also called the getters of an application object in a setter-only field. It now encodes those fields only if the row stores one.
`ApplicationCodeTest` shows each case.
