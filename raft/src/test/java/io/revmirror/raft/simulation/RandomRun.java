package io.revmirror.raft.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.revmirror.raft.RaftNode;
import io.revmirror.raft.RaftStatus;
import io.revmirror.raft.RefusedException;
import io.revmirror.raft.message.VoteResponse;
import io.revmirror.raft.model.Member;
import io.revmirror.raft.model.Membership;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;

/**
 * One seeded run: load and random faults, then a fault-free phase that must make progress. Each
 * seed enables its own subset of the faults, so that rare combinations are not crowded out.
 */
final class RandomRun {
  private static final int[] VOTER_COUNTS = {1, 2, 3, 3, 3, 4, 5, 5};
  private static final int MAX_NODE_COUNT = 7;
  private static final int STEP_COUNT = 600;

  private final Cluster cluster;
  private final RandomGenerator random;
  private final List<Consumer<SimulatedNode>> enabledFaults = new ArrayList<>();
  private final Map<Integer, List<DiskImage>> imagesById = new HashMap<>();

  private boolean faultsEnabled = true;
  private boolean hasReplicas;

  RandomRun(long seed) {
    this(
        VOTER_COUNTS[Math.floorMod(seed, VOTER_COUNTS.length)],
        Math.floorMod(seed, 3) == 0 ? 2 : 0,
        seed);
  }

  private RandomRun(int founderCount, int learnerCount, long seed) {
    cluster = new Cluster(founderCount, learnerCount, seed, true);
    random = cluster.random;
    List<Consumer<SimulatedNode>> faults =
        List.of(
            SimulatedNode::crash,
            SimulatedNode::powerOff,
            node -> cluster.getNodes().forEach(SimulatedNode::powerOff),
            node -> cluster.getNodes().forEach(peer -> peer.closeConnection(node.getId())),
            node -> node.pause(cluster.drawDelayMillis(11)),
            node -> node.setSyncMillis(cluster.drawDelayMillis(12)),
            node -> replaceDisk(node, new DiskImage()),
            this::rollBackDisk,
            this::corruptDisk,
            this::switchHost,
            node -> cluster.getNetwork().dropPackets(drawPartition(node)),
            node -> cluster.getNetwork().holdPackets(drawPartition(node)),
            node -> runOnLeaders(raft -> raft.transferLeadership(Member.NONE)),
            RandomRun::startTakeover,
            node -> runOnLeaders(raft -> changeMembership(raft, node)));
    for (Consumer<SimulatedNode> fault : faults) {
      enabledFaults.addAll(
          Collections.nCopies(random.nextBoolean() ? 0 : 1 << random.nextInt(4), fault));
    }
    enabledFaults.add(node -> cluster.getNetwork().isolateNode(node.getId()));
  }

  /** Starts with up to two replicas, and adds more under faults, also with ids of learners. */
  RandomRun enableReplicas() {
    hasReplicas = true;
    enabledFaults.add(node -> runOnLeaders(raft -> changeMembership(raft, node)));
    cluster.waitForConvergence();
    cluster.getNodes().forEach(this::saveImage);
    for (int count = random.nextInt(3);
        count > 0 && cluster.getNodes().size() < MAX_NODE_COUNT;
        count--) {
      cluster.addReplica();
    }
    return this;
  }

  private static void startTakeover(SimulatedNode node) {
    if (node.isResponsive()) {
      node.getRaft().tryReplaceLeader(node.getId());
    }
  }

  /** Also injects a fault within milliseconds of many votes, and restarts that node at once. */
  RandomRun enableFaultsAfterVotes() {
    cluster
        .getNetwork()
        .setObserver(
            packet -> {
              if (faultsEnabled
                  && packet.message() instanceof VoteResponse vote
                  && vote.granted()
                  && random.nextInt(3 * cluster.getNodes().size()) == 0) {
                SimulatedNode node =
                    cluster.getNode(
                        random.nextBoolean() ? packet.senderId() : packet.recipientId());
                cluster.scheduler.schedule(
                    cluster.drawDelayMillis(5), () -> injectFaultAndRestart(node));
              }
            });
    return this;
  }

  /**
   * Moves all founders in one cold start, and grows the cluster until a majority of them is a
   * minority of the voters. That majority then returns to its former hosts, behind a partition.
   */
  static RandomRun createWithReturningFounders(long seed) {
    RandomGenerator random = new SplittableRandom(~seed);
    int founderCount = 1 + Math.floorMod(seed, 5);
    int returningCount = founderCount / 2 + 1;
    int voterCount = random.nextInt(2 * returningCount + 1, MAX_NODE_COUNT + 1);
    return new RandomRun(founderCount, random.nextInt(voterCount - founderCount + 1), seed)
        .returnFoundersAfterGrowth(founderCount, returningCount, voterCount);
  }

  private RandomRun returnFoundersAfterGrowth(
      int founderCount, int returningCount, int voterCount) {
    cluster.faultBudget.requireMinority();
    cluster.waitForConvergence();
    List<SimulatedNode> nodes = List.copyOf(cluster.getNodes());
    nodes.forEach(this::saveImage);
    for (SimulatedNode founder : nodes.subList(0, founderCount)) {
      founder.crash();
      founder.moveToNewHost(founder.copyDisk());
      founder.start();
    }
    cluster.waitForConvergence();
    nodes.subList(founderCount, nodes.size()).forEach(cluster::promoteLearner);
    while (cluster.getNodes().size() < voterCount) {
      cluster.addVoter();
    }
    cluster
        .getNetwork()
        .dropPackets(
            packet ->
                (packet.senderId() <= returningCount) != (packet.recipientId() <= returningCount));
    for (SimulatedNode founder : nodes.subList(0, returningCount)) {
      founder.returnToFormerHost();
      founder.start();
    }
    cluster.runFor(cluster.drawDelayMillis(12));
    return this;
  }

  private void injectFaultAndRestart(SimulatedNode node) {
    if (faultsEnabled) {
      do {
        injectFault(node);
      } while (random.nextBoolean());
      if (!node.isRunning()) {
        node.start();
      }
    }
  }

  private void injectFault(SimulatedNode node) {
    enabledFaults.get(random.nextInt(enabledFaults.size())).accept(node);
  }

  void run() {
    cluster.getNodes().forEach(this::saveImage);
    cluster.getNetwork().setFaultRate(random.nextBoolean() ? 0.01 : random.nextDouble(0.3));
    int stepsPerFault = 2 << random.nextInt(4);
    int stepsPerRepair = 1 << random.nextInt(4);
    for (int step = 0; step < STEP_COUNT; step++) {
      cluster.runFor(cluster.drawDelayMillis(8));
      generateLoad();
      if (random.nextInt(stepsPerFault) == 0) {
        SimulatedNode target =
            cluster
                .findLeader()
                .filter(leader -> random.nextInt(3) == 0)
                .orElseGet(cluster::drawNode);
        injectFault(target);
      }
      if (random.nextInt(stepsPerRepair) == 0) {
        repairFaults();
      }
    }
    checkProgress();
  }

  private void generateLoad() {
    for (SimulatedNode node : cluster.getNodes()) {
      if (!node.isResponsive()) {
        continue;
      }
      if (node.getRaft().isAcceptingProposals() && random.nextBoolean()) {
        node.getDriver().proposeCommand();
      }
      if (random.nextInt(4) == 0) {
        node.getDriver().requestRead();
      }
      if (random.nextInt(60) == 0) {
        node.getDriver().compactLog(random.nextBoolean() ? 0 : random.nextInt(40));
      }
      if (random.nextInt(20) == 0) {
        saveImage(node);
      }
    }
  }

  private void repairFaults() {
    for (SimulatedNode node : cluster.getNodes()) {
      if (!node.isRunning() && random.nextBoolean()) {
        node.start();
      }
    }
    cluster.drawNode().setSyncMillis(cluster.drawDelayMillis(5));
    if (random.nextInt(8) == 0) {
      cluster.getNetwork().clearFilters();
    }
  }

  /** Returns a filter for all links of {@code node}, or for a random set of one-way links. */
  private Predicate<SimulatedNetwork.Packet> drawPartition(SimulatedNode node) {
    long linkMask = random.nextLong() & (random.nextBoolean() ? -1 : random.nextLong());
    return random.nextBoolean()
        ? packet -> packet.involves(node.getId())
        : packet -> ((linkMask >>> (8 * packet.senderId() + packet.recipientId())) & 1) == 1;
  }

  private List<DiskImage> saveImage(SimulatedNode node) {
    List<DiskImage> images = imagesById.computeIfAbsent(node.getId(), id -> new ArrayList<>());
    images.add(node.copyDisk());
    return images;
  }

  private void rollBackDisk(SimulatedNode node) {
    List<DiskImage> images = saveImage(node).reversed();
    int imageCount = random.nextBoolean() ? images.size() : Math.min(3, images.size());
    replaceDisk(node, images.get(random.nextInt(imageCount)));
  }

  private void corruptDisk(SimulatedNode node) {
    DiskImage image = node.copyDisk();
    image.corrupt(random);
    replaceDisk(node, image);
  }

  private void replaceDisk(SimulatedNode node, DiskImage image) {
    if (cluster.faultBudget.allowsDataLoss(node)) {
      if (random.nextBoolean()) {
        node.powerOff();
      }
      node.replaceDisk(image);
    }
  }

  private void switchHost(SimulatedNode node) {
    if (!cluster.faultBudget.allowsDataLoss(node)) {
      return;
    }
    if (random.nextBoolean()) {
      node.crash();
    }
    if (node.hasFormerHost() && random.nextBoolean()) {
      node.returnToFormerHost();
    } else {
      node.moveToNewHost(random.nextBoolean() ? new DiskImage() : node.copyDisk());
    }
  }

  private void runOnLeaders(Consumer<RaftNode> operation) {
    for (SimulatedNode node : List.copyOf(cluster.getNodes())) {
      if (node.isResponsive() && node.getRaft().isLeader()) {
        RaftStatus before = node.getRaft().getStatus();
        try {
          operation.accept(node.getRaft());
        } catch (RefusedException e) {
          assertThat(node.getRaft().getStatus()).as("status after a refusal").isEqualTo(before);
        }
      }
    }
  }

  private void changeMembership(RaftNode raft, SimulatedNode target) {
    Membership membership = raft.getMembership();
    int id = target.getId();
    if (random.nextInt(3) == 0 && cluster.getNodes().size() < MAX_NODE_COUNT) {
      id = cluster.addEmptyNode().getId();
    }
    Member member = membership.findMember(id);
    if (member == null && hasReplicas && random.nextBoolean()) {
      raft.addReplica(id, "node-" + id);
    } else if (member == null) {
      raft.addLearner(id, "node-" + id);
    } else if (member.isLearner()) {
      if (cluster.faultBudget.allowsMembership(
          membership.withMember(new Member(id, member.address(), true)))) {
        raft.promoteLearner(id);
      }
    } else if (random.nextBoolean()
        && cluster.faultBudget.allowsMembership(membership.withoutMember(id))) {
      raft.removeMember(id);
    }
    if (!raft.getMembership().equals(membership)) {
      cluster.faultBudget.addProposal(raft.getMembership());
    }
  }

  /** Ends all faults, stops removed nodes and requires a commit and a read on every member. */
  private void checkProgress() {
    faultsEnabled = false;
    cluster.getNetwork().setFaultRate(0);
    cluster.getNetwork().clearFilters();
    for (SimulatedNode node : cluster.getNodes()) {
      node.setSyncMillis(1);
      if (cluster.faultBudget.getCommittedMembership().removedIds().contains(node.getId())) {
        node.crash();
      } else if (!node.isRunning()) {
        node.start();
      }
    }
    cluster.runFor(6000); // Longer than any pause, sync or message delay that is under way.
    cluster.waitForConvergence();
    long index = cluster.commitCommand();
    for (Member member : cluster.waitForLeader().getRaft().getMembership().members()) {
      SimulatedDriver driver = cluster.getDriver(member.id());
      driver.requestRead();
      cluster.runUntil(
          () ->
              driver.getAppliedIndex() >= index
                  && driver.getLastReadIndex() != null
                  && driver.getLastReadIndex().index() >= index);
    }
  }
}
