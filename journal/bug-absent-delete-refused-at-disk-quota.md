# At the disk quota without headroom, a delete that found no row was refused

A model testing the nodes' storage found it. `delete --prefix` deleted all rows and then failed, because its last commit covers the emptied range.

Only commits that shrink the data were allowed, and that one has a growth of 0. A commit that only deletes is now always allowed. Its log
entry is released by the next checkpoint.

Test: `WriteRestrictionTest.deletesSucceedWithoutHeadroomEvenIfTheyFindNoRow`.
