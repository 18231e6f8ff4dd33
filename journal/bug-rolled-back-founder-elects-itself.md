# A founder whose disk and `members` both return to before a growth elects itself. Open.

A model found it while testing the [rejoin rule](rejoin-rule.md). A cluster grows from one node to three. The founder's machine is restored from an image that has the old disk
and the old configuration, and is partitioned. It leads a second cluster with the same id.

**No fix is possible.** The node has the same disk, the same configuration, no marker and no messages in two executions:

1. A cluster of one node lost power just after the image was taken. It must restart by itself.
2. The cluster grew, and the machine was restored.

| Remedy | What it breaks |
|---|---|
| A sole voter needs an operator after each reboot | The unattended restart of every cluster of one node. Three founders of a cluster that grew to seven would need it too, so it would apply to every cold start. |
| Record the growth on the founder | Whatever is recorded there is in the image's past. |
| Wait for other nodes to dial before the election | It only delays execution 1, since a partition can last longer. |
| Growth assigns a new cluster id | The founder still serves the old id to each process that reaches only it. Pinned ids and backups would change at each growth. |

`GrowthRule` covers a restored disk with a current configuration. After restoring an image, update `members` or empty the data directory before the node starts.

Test: `ElectionLimitsTest.founderWhoseDiskAndConfigurationPrecedeAGrowthElectsNoLeader` is an expected failure.
