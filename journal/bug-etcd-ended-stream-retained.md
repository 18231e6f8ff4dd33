# An etcd stream that the node had refused or ended retained 1.6 KB outside the budget until its client closed it.

A model testing the etcd API found it with a raw HTTP/2 client that opened 130,000 watch streams and closed none.

**Cause.** grpc-java sends the trailers and leaves the stream half closed. The charge of the call ends there.

**Fix.** `EndedStreamCloser` sends `RST_STREAM(NO_ERROR)` after the trailers. It listens to the connection, so it covers unimplemented methods too.
The live heap of that run falls from 353 MB to 245 MB. etcdctl and grpc-js get the same statuses and responses as before, also if they are refused during an upload.

**Test.** `EtcdEndedStreamTest`.
