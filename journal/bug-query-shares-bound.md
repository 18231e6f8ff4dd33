# A query changed when its caller reused the array of a key bound.

A model testing the client library found it. `Query` is documented as immutable, but kept the array until it ran. It now copies it.

**Test.** `TransactionTest.queryCopiesItsBound`.
