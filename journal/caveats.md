# Caveats that hid a defect

We reread each warning in the docs, and asked whether it excuses lost data, a wrong result or a leak.

| Caveat | Result |
|---|---|
| A former host's marker | Fixed; see [rejoin-rule.md](rejoin-rule.md). |
| Client sessions are not bound to an identity | Fixed, below. A writer could commit under another's next id, whose owner was then told "saved" for a write that never happened. |
| Expiry does not end an open connection | Fixed for clients: a mirror or a watch received every change for as long as it stayed connected. Links between nodes stay open, because their certificates expire together and each node has the data anyway. |
| Restart applications after `vouch` has lost commits | Narrowed. A mirror matched the store's older revision in its digest history, and served the lost rows as current. A reply below the revision at which the probe was sent now discards the copy. |
| A restored VM memory snapshot; a stopped monotonic clock; disks that ignore syncs | Kept. A process cannot observe them. |
| A unique index reveals that a value is taken | Kept. That is what uniqueness means. |
| `OUTCOME_EXPIRED`; stale `serializable` reads through the etcd API | Kept. The first is an error and no guess, and the second is requested. |
| No access control on loopback without TLS; a restore needs a right clock | Kept. A running mirror refuses a restored cluster whose revision is lower. |

## What a session is bound to

| Option | Verdict |
|---|---|
| A hash of the identity inside the session id | No format change, but 63 bits cannot hold both a safe hash and enough randomness against reissuing an expired id. |
| The certificate's name | A renewed certificate has a new name, and could not resolve its predecessor's ids. |
| A hash of the role and the key prefixes, in the session table | Chosen. Writers with equal rights can already overwrite each other's rows. |

The hash travels in the unused sequence of the `OPEN` change, so the log format is unchanged. Sessions of 0.1.0 have none and
stay unbound: refusing them would break the resolution of commits that the upgrade itself interrupted.
