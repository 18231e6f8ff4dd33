# Admission by backlog

## Questions for separate machines

On loopback a commit takes 2 ms, so a healthy mirror never has the 8 transactions in flight that make it share the leader's total. Only a fleet with real round trips shows:

1. Is the constant total of 1,024 the cause of the tail at 25,000 and 50,000 transactions a second, and which allocation removes it without hurting an overload?
2. At 20 million rows, has the tail fallen against 0.6.0, and do mirrors keep reading in an overload?

Both need the 21 machines of [the main job](time-at-full-size.md#method), since the number of clients and their processors are the subject.
