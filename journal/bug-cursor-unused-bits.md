# A cursor with a modified last character was accepted.

A model testing the client library found it. The Base64 decoder ignores unused bits, so the position was the same. `Cursor.parse` now requires the text that it would print.

**Test.** `CursorTest`.
