# Change listeners that computed on every processor delayed the other listeners and made asynchronous calls time out.

A model testing the client library found it with two listeners on two processors. An `onReload` that makes all listeners rebuild their state is enough.

**Cause.** The default executor ran them on virtual threads, which are not preempted.

**Fix.** By default, change listeners run on platform threads, at most about one for each listener that is running. An idle thread ends after 0.5 s, so that it does not retain the class loader.
Other callbacks stay on virtual threads, because thousands of them may block in a `StoreClient` at once. An application's own executor is used as before.

**Test.** `ApplicationHostTest.computingListenersDelayNoOtherListenerOrAsynchronousCall`.
