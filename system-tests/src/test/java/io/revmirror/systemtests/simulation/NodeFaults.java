package io.revmirror.systemtests.simulation;

import io.revmirror.engine.disk.SimulatedDisk;
import io.revmirror.testkit.Scheduler;
import io.revmirror.testkit.SimulationLog;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Crashes and disk faults of store nodes. At most a minority of the disks is damaged at a time. */
final class NodeFaults {
  private static final int MAX_OPERATIONS_BEFORE_CRASH = 40;

  private final Scheduler scheduler;
  private final SimulatedCluster cluster;
  private final Map<Integer, List<SimulatedDisk.Image>> diskImages = new HashMap<>();

  NodeFaults(Scheduler scheduler, SimulatedCluster cluster) {
    this.scheduler = scheduler;
    this.cluster = cluster;
  }

  void saveDiskImage(SimulatedNode node) {
    diskImages
        .computeIfAbsent(node.id, _ -> new ArrayList<>())
        .add(node.machine.getDisk().copyImage());
  }

  void crashNode(SimulatedNode node, boolean losesPower, long downtimeNanos) {
    if (losesPower) {
      node.machine.losePower();
    } else {
      node.machine.killProcess();
    }
    scheduler.schedule(downtimeNanos, node::startNode);
  }

  void crashAllNodes(boolean losesPower, long maxDowntimeNanos) {
    for (SimulatedNode node : cluster.getMembers()) {
      crashNode(node, losesPower, scheduler.getRandom().nextLong(maxDowntimeNanos / 4 + 1));
    }
  }

  /** Crashes the node between two disk operations, even within one task. */
  void crashDuringIo(SimulatedNode node, long durationNanos) {
    if (!node.machine.isRunning()) {
      return;
    }
    SimulatedDisk disk = node.machine.getDisk();
    node.allowIoFailures();
    disk.failAfterOperations(scheduler.getRandom().nextInt(MAX_OPERATIONS_BEFORE_CRASH));
    node.machine
        .getProcess()
        .setAfterEachTask(
            () -> {
              if (disk.hasFailedOperation()) {
                crashNode(node, scheduler.drawBoolean(0.5), durationNanos / 4);
              }
            });
    scheduler.schedule(durationNanos * 3 / 4, () -> disk.failAfterOperations(Long.MAX_VALUE));
  }

  void fillDisk(SimulatedNode node, long durationNanos) {
    SimulatedDisk disk = node.machine.getDisk();
    node.allowIoFailures();
    disk.setCapacityBytes(disk.getUsedBytes());
    scheduler.schedule(durationNanos, () -> disk.setCapacityBytes(Long.MAX_VALUE));
  }

  void failSync(SimulatedNode node) {
    if (cluster.canDamage(node)) {
      node.markLatentDamage();
      node.machine.getDisk().failNextSync();
    }
  }

  void corruptDisk(SimulatedNode node, long downtimeNanos) {
    if (cluster.canDamage(node)) {
      node.markLatentDamage();
      node.machine.getDisk().corruptRandomByte();
      if (scheduler.drawBoolean(0.7)) {
        crashNode(node, scheduler.drawBoolean(0.5), downtimeNanos);
      }
    }
  }

  void rollBackDisk(SimulatedNode node, long downtimeNanos) {
    if (diskImages.containsKey(node.id)) {
      replaceDisk(node, scheduler.drawElement(diskImages.get(node.id)), downtimeNanos);
    }
  }

  void wipeDisk(SimulatedNode node, long downtimeNanos) {
    replaceDisk(node, new SimulatedDisk.Image(new TreeMap<>()), downtimeNanos);
  }

  void replaceDisk(SimulatedNode node, SimulatedDisk.Image image, long downtimeNanos) {
    if (cluster.canDamage(node)) {
      crashNode(node, scheduler.drawBoolean(0.5), downtimeNanos);
      node.machine.getDisk().restoreImage(image);
      node.markDataLost();
      SimulationLog.recordEvent("disk replaced", node);
    }
  }
}
