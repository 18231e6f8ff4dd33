# Inserts that also deleted an absent key used up the headroom, and a revocation was then refused

A model testing the nodes' storage found it. 17,023 such inserts were accepted at a memory quota of 16 MiB.

They have exactly the shape of a revocation's first step, so no rule about one commit separates them. The leader now counts the new rows in
the headroom by key prefix, and refuses a prefix that has taken as much as remains.

The headroom is still finite. Inserts under many prefixes, updates that keep growing rows, or many leader changes, each of which resets
the counts, can use it up. No bounded reserve can admit every commit of that shape.

Test: `WriteRestrictionTest.newRowsOfOnePrefixLeaveHeadroomForOthers`.
