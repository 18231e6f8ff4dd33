# A `StoreClient` scan that ended with an exception leaked its view, until the node refused every read of that client.

A model testing the client library found it without any fault: the callback of `forEach` threw early in a page that had a successor.

**Cause.** The request for the next page was queued on the event loop, while `CloseView` left from the caller's thread and overtook it. The node opens a view for any unknown id,
so the late request opened one that nobody closed. A connection may hold 8,192.

**Fix.** `CloseView` goes through the loop too, which costs one task for each read. The node cannot tell a first request from a late one without a wire change,
because concurrent views open in any order of their ids. An older client therefore still leaks until it reconnects.

Another model found that a scan also continued, and leaked its view, after its callback had closed the snapshot. It now checks before each row and page.

**Test.** `AbortedScanTest`.
