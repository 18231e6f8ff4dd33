# An etcd client could not write if its round trip exceeded 1 s or half its timeout, and hung if it had no deadline.

A model that checked the revocation recipe read it from the code. A delaying proxy reproduced both.

Cause: `WriteGate` required an acknowledged ping younger than 1 s and half the timeout, and a ping is one round trip old when it is acknowledged.

Fix: the ping may be two round trips old, by the lower of the last two samples, so that one late acknowledgment still admits nothing. A connection whose
round trip exceeds a third of its timeout is pinged continuously for a minute after each write, so its next request follows a recent ping and does not wait.

What remains: with a round trip above half the timeout, the first write after a minute without writes times out, and its retry succeeds. The request, a ping
and the response take two round trips, and without the ping the request could be of any age. A round trip above 10 s gets an error.

Tests: the two round trip cases of `EtcdLateWriteTest`.
