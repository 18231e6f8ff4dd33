# Two voters that stopped at the disk quota blocked all inserts, even into an empty store

A model testing the nodes' storage found it. The leader counted their last reports of low space, which a stopped node cannot revise.

Low space now refuses writes only while one of the affected voters is connected. A stopped one still counts as the first of two.

Test: `QuotaRulesTest.lowSpaceRefusesNothingWhileAllItsNodesAreDown`.
