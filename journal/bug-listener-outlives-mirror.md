# A listener received its backlog after `Mirror.close()`.

A model testing the client library found it, also in 0.4.0.

**Cause.** Only the registration closed a listener's dispatcher.

**Fix.** Closing the mirror closes all of them. A call in progress still ends by itself.

**Test.** `MirrorTest.closeDiscardsTheBacklogOfAListener`.
