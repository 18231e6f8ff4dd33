# The audit line of an etcd `Compact` had no address.

A model testing access control found it. The line said "from the etcd API".

**Cause.** `Caller` had no address, so `KvService` logged a constant.

**Fix.** `Caller` has the remote endpoint. Actions and denials on the etcd port print it as `host:port`, as on the client port.

**Test.** `EtcdServerTest.auditLogHasTheAddressOfACompactCaller`.
