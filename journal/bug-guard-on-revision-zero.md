# `requireModRevision(key, 0)` passes for an absent row, which is intended.

A model reading the client library reported it as a lead. On real processes of 0.4.0 and 0.5.0, the guard passes for an absent row and gives `GUARD_FAILED`
for a present one. It equals `requireAbsent`, like an etcd comparison with 0. No stored row has that revision.

Only the documentation changed: the Javadoc and the table of guards now say so.
