# An audit run that reported a dropped index as present

One run of the recorded-history [audit](audit.md) on 0.5.0, with seed 3 for 70 s, had 100 mismatched reads. The three that it printed got
`INDEX_NOT_FOUND` for an index that the model still held. Its record was not kept, and five more runs were clean.

The audit's model learns of row changes from listeners. A commit that only drops an index gives listeners no event, so the model learns of it
only from the commit's result or resolution. The script resolved a sample of 400 undecided ids at the end, and that run had 417.
The alternatives were a refused drop that took effect, or a client that answered from an outdated list of indexes. Both would be wrong answers.

## Method

The same script and seed on 0.5.0, with every undecided id resolved and each record kept. Runs 4 to 6 change an index every 0.1 s instead of every 5 s in
each client, which gives either alternative about 45 times as many chances. Each record was then checked again without some of the final resolutions.

| Run | Index changes attempted | Undecided ids | Committed drops known only from the final resolution | Violations, all resolved | Violations, some omitted |
|---|---|---|---|---|---|
| 1 | 30 | 1,218 | 0 | 0 | |
| 2 | 30 | 1,380 | 0 | 0 | |
| 3 | 36 | 1,153 | 1 | 0 | 18, without that one id |
| 4 | 1,546 | 1,384 | 3 | 0 | 2, with a sample of 400 |
| 5 | 1,481 | 1,333 | 2 | 0 | 6, with a sample of 400 |
| 6 | 1,485 | 1,408 | 4 | 0 | 54, with a sample of 400 |

Run 3 is the original workload. Without the resolution of its one such drop, it gives the original picture: only mismatched reads, and the three
that are printed got `INDEX_NOT_FOUND`. With all ids resolved, 4,608 index changes and 9.5 million checks gave no violation.

## Conclusion

The sample in the checker causes this picture, and no run shows a fault of the store. The lost record itself cannot be checked again.
An audit must resolve every undecided id.

One suspicion on the way was wrong: 80 to 107 ids in each run gave `OUTCOME_EXPIRED`. In the two runs examined, all belonged to calls that had already
ended as canceled or timed out without effect, at least 40 s before their process ended. Such an outcome is kept only with the history, which the run compacts.

The picture returned once on 0.6.0 (42c34296, seed 1, overloaded cores), because that copy of the script still sampled: 76 mismatched reads, with at least 571 undecided ids.
Its record was not kept either. The same seed with all 500 undecided ids resolved had no violation in 360,000 checks.
