# After a failed change of a schema, applications could not declare the one in force

A model testing real nodes with TLS found it. An admin's stricter schema failed on an existing row. From then on, a writer that called `setSchema` at its start, as the tutorial does, got `PERMISSION_DENIED`.

**Cause.** The library skipped the request only if the whole definition was equal, and that includes a running or failed check of another text.

**Fix.** The call succeeds whenever its text is in force. If there is a check, it still sends the request, because that is how an admin ends one, and it ignores a rejection.
The fix is in the library. For an application of 0.6.0, an admin clears the failed check by setting the text in force.

**Cost.** One refused request for each declaration while such a check exists.

**Test.** `SchemaDeclarationTest`.
