# At the disk quota without headroom, a delete that found no row was refused

A model testing the nodes' storage found it. `delete --prefix` deleted all rows and then failed, because its last commit covers the emptied range.

Only commits that shrink the data were allowed, and that one has a growth of 0. Without headroom, a leader now accepts 1,024 deletes that find no row, until there is headroom again.

The first fix allowed every commit that only deletes, expecting the next checkpoint to release its log entry. A model that checked it filled two of three disks
with deletes of absent keys, because no checkpoint fitted.

Test: `WriteRestrictionTest.deletesSucceedWithoutHeadroomEvenIfTheyFindNoRow`.
