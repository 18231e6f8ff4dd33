# An interrupted piped import reported success and saved its truncated last cell.

**Found** by a model testing imports: Ctrl-C on `producer | revmirror import -` printed "imported N rows". A producer stopped within `admin-readonly` then left
the role `admin` in the store, in four runs of four.

**Cause.** The signal ends the producer before the JVM runs its handler, so the import saw an ordinary end of input.

**Fix.** At the end of a pipe, the import waits 250 ms for the handler's interrupt, and refuses a last CSV row without a line break. The latter
does not depend on timing, and covers a producer that crashes. If the handler takes longer, the message is still that of a complete import.

**Cost.** 250 ms for each piped import. Piped CSV needs a final line break.

**Tests.** `ImportExportTest.pipeThatEndsWithinARowDoesNotSaveIt` and `signalAfterTheEndOfAPipeInterruptsTheImport`.
