# Open: former hosts can form a second cluster after half of the voters moved at once, as can rolled-back disks with an old `members`.

[Identity](identity.md#what-cannot-be-decided) calls this undecidable. Another model checked that argument, and it holds.

Take two runs. In one, all machines lose power and return. In the other, their disks are copied to new machines in between, and no packet of those reaches the old ones.
The old machines have the same disks, markers, configuration and messages in both, so they act alike, and the first run requires an election. A founder whose disk and
`members` both return to before a growth is likewise in the state of a power loss before that growth.

| Idea | Why it is no fix |
|---|---|
| The new hosts notice another endpoint or machine id, and wait for a vouch | It stops the cluster that should run. After the vouch, the former hosts still elect a leader. |
| The new hosts keep dialing the former endpoints | It races with the election and fails in a partition, and a staging copy would stop production. |
| Former hosts need a lease from outside the cluster | That adds a service without which no cluster restarts. |

**Test.** The first two cases of `ElectionLimitsTest`, as expected failures.
