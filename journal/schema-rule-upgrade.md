# Changing the rules of stored schemas

**Problem.** [Corrected patterns and formats](bug-schema-accepts-invalid-rows.md) change which rows are valid. Leaders of both versions must agree during an upgrade, and rows that 0.6.0 admitted must be found.
Applications of 0.6.0 go on calling `setSchema` at each start. Their library decodes the entry to its last byte, and without the admin role it succeeds only if the entry is ready and has no check.

| Question | Option | Result |
|---|---|---|
| What selects the rules | The membership's upgraded flag | Rejected: a cluster restored from an old backup starts as upgraded, so nothing would start a recheck. |
| | A mark in each entry, which the leader sets once the cluster is upgraded | Chosen. Backups carry it, and a write has the rules of its revision's catalog. |
| Where the mark is | A new field, kind or status | Rejected: libraries of 0.6.0 fail to decode each. |
| | Redundant bytes in the varint of the document's length | Chosen. They read it like the shortest form, and copy the payload unchanged. |
| Where a recheck's progress is | The entry's own `check` | Rejected: an old reader or writer could not start until the last row was repaired. A proposed schema needs that field too. |
| | A second entry, whose prefix ends with `ff` | Chosen. No string is such a prefix. Old programs list it as an additional schema. |
| What a failed recheck does | Lift the schema, or delete the rows | Rejected: the first admits more invalid rows, and the second loses data. |
| | Keep the schema in force, and list the rows | Chosen. An admin's `schema set` of the same text drops the second entry, which restarts the recheck. |

A document without the text of an affected keyword or format is marked without a recheck. A check that began under the old rules starts again.

`cli/src/test/compatibility/upgrade-schemas` runs three nodes of 0.6.0 with TLS through the upgrade and a restore. Leaders of both versions gave the same seven answers with one and with two nodes upgraded.
Afterward the three invalid rows were listed, and commands and mirrors of both versions declared the schema with each role.

**Limit.** A cluster of 0.6.0 that is restored from a later backup keeps the marks, but applies its own rules. Drop the schemas before that backup, and set them again after the restore.
