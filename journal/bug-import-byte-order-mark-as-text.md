# `import --encoding windows-1252` stored a UTF-8 byte order mark in the first member's name.

**Found** by a model testing imports: the column `resource` became `ï»¿resource`.

**Cause.** The mark was recognized only after decoding.

**Fix.** `DecodingReader` reads input that starts with the mark as UTF-8. If later bytes are not UTF-8, the error says to remove the mark.

**Test.** `ImportExportTest.utf8ByteOrderMarkOverridesTheEncoding`.
