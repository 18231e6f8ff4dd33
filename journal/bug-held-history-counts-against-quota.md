# History that a slow reader held counted against the disk quota, so writes were refused early

A model testing the nodes' storage suspected it from the code, and a simulated node confirmed the count. A hold may keep a third of the
quota in log segments, and no checkpoint releases those. A subscriber that stalls completely loses its hold after 10 s; a slow one renews it.

Those segments now count only against the bound for held files, for which the file system has room beyond the quota.

Test: `RetentionTest.historyThatOnlyAHoldKeepsDoesNotCountAgainstTheQuota`.
