# A leader crash ended `etcdctl watch` instead of letting it resume.

A model checking the etcd fixes found it: after the leader was killed, up to 3 of 18 watches exited with `etcdserver: no leader`. 0.4.0 has it too.

Cause: a new stream with `hasleader` was refused as soon as its node knew no leader, which the Go client treats as final. The clients of the dead leader reconnect just then.

New and open streams now get that error only once the node has known no leader for 3 s. The time belongs to the node (`LeaderMonitor`): counted for each stream, it would
restart whenever the client reconnects after `NOT_READY`. Cost: a new stream reports a lasting loss up to 3 s later.

Test: `EtcdRequireLeaderTest`.
