# A snapshot download never left a follower whose disk hung.

A model testing the nodes found it, also in 0.4.0. A healthy majority did not resume, and a mirror loaded 28% in two minutes.

**Cause.** The follower answered holds from memory, so it counted as a source again after each chunk timeout.

**Fix.** A follower offers no snapshot while none of its chunk reads has ended for 5 s.

**Failed attempt.** Counting timeouts in the downloader passed the simulation, but not the finder's script: once its reads hung, the follower answered further requests with `OVERLOADED`.
6fe41aec applied the rule to the leader too, and a model that checked it saw a pause of 18 s restart the download (`downloadOutlastsAPauseOfAllDisks`).

**Test.** `AdminOperationsTest.downloadLeavesFollowersWhoseDisksHang`.
