# The duration of the tests on two cores

In a fresh clone of 0.1.0 with an empty Maven repository, `bin/revmirror demo` took 88 s and `bin/test` then took 18 min 17 s.
Both passed. `PromiseTest` took 464 s; in a profile of it, 24% of the CPU was the optimizing compiler and 10% the other one.

| Option | Result |
|---|---|
| No optimizing compiler in the tests of `cli` and `bench` | Chosen. Their five multi-process classes took 182 and 173 s instead of 278 s (one run). |
| The same for the nodes of `PromiseTest` | Rejected: it would change a fault test's timing, and no longer run the code that production runs. |
