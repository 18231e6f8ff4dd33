# The memory quota of a voter that was down was forgotten once the others had restarted

A model testing the nodes' storage found it. 100 MB were saved above the 16 MiB quota of the stopped node. Reports were kept only in memory.

Each node now saves the quotas in the state file `memory-quotas`, which covers a restart of all nodes, and relays them in `QuotaDetails`,
which covers an emptied or new node. A node's own report replaces either. Earlier versions ignore the file.

Test: `QuotaTest.memoryQuotaOfAStoppedVoterOutlivesRestartsOfTheOthers`.
