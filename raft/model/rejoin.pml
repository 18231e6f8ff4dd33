/*
 * An exhaustive model of the rejoin rule (docs/consensus.md) for three voters. Run ./check.
 *
 * It asserts that each term has at most one leader and that no commit contradicts another.
 *
 * Abstractions:
 * - A leader writes at most two entries: its first entry and one more, which serves as both a
 *   command and a barrier. A log is a bit set with two bits per term, so the numerically greater
 *   log is the more up to date.
 * - A response is recorded at once and acted on at any later time. That covers delayed and lost
 *   responses, and responses whose sender has forgotten them.
 * - An entry may commit as soon as a majority has it. That covers a follower that learns of the
 *   commit from sync notices, before the leader does.
 * - An incarnation is a bit in other nodes' sets, cleared when the node restarts.
 * - The pre-vote only restricts elections, so all that remains of it is the set of incarnations.
 * - Node 2 may move to a new host once, and back. Its former host has kept its disk and marker. Of
 *   the incarnations in the log, all that remains is the set of entries that supersede that host's.
 *
 * Not modelled: membership changes, snapshots, reads, process crashes, several former hosts, and
 * requests that outlive their sender's role. The Java simulation covers those.
 */

#ifndef MAX_TERM
#define MAX_TERM 2
#endif

/* Each of these flags is a part of the rule. The check script turns them off one at a time. */
#ifndef DISTRUST_DISK
#define DISTRUST_DISK 1
#endif
#ifndef REQUIRE_BARRIER
#define REQUIRE_BARRIER 1
#endif
#ifndef BIND_ADMISSION
#define BIND_ADMISSION 1
#endif
#ifndef IGNORE_RECOVERING_ACKS
#define IGNORE_RECOVERING_ACKS 1
#endif
#ifndef REQUIRE_UNANIMITY
#define REQUIRE_UNANIMITY 1
#endif
#ifndef BIND_COLD_VOTES
#define BIND_COLD_VOTES 1
#endif
#ifndef IGNORE_SUPERSEDED_VOTES
#define IGNORE_SUPERSEDED_VOTES 1
#endif
#ifndef COLD_VOTE_ENDS_VERIFICATION
#define COLD_VOTE_ENDS_VERIFICATION 1
#endif
#ifndef RECORD_COLD_VOTERS
#define RECORD_COLD_VOTERS 1
#endif
#ifndef ASSUME_MINORITY_LOSS
#define ASSUME_MINORITY_LOSS 1
#endif

#define FOLLOWER 0
#define CANDIDATE 1
#define COLD_CANDIDATE 2
#define LEADER 3

/* Where node 2 runs. It is STALE_HOST from its return until its next incarnation. */
#define FIRST_HOST 0
#define NEW_HOST 1
#define STALE_HOST 2
#define FINAL_HOST 3

#define ALL_NODES 7
#define BIT(n) (1 << (n))
#define HAS(set, n) (((set) & BIT(n)) != 0)
#define IS_MAJORITY(set) (((set) & ((set) - 1)) != 0)
#define FIRST_ENTRY(n) BIT(2 * term[n] - 2)
#define SECOND_ENTRY(n) BIT(2 * term[n] - 1)

/* On disk. */
byte term[3];
byte entries[3];
byte voted_nodes;

/* In memory. Plural names are sets of nodes. */
byte role[3];
byte verified_nodes = ALL_NODES;
byte votes[3];
bool first_acknowledged[3]; /* by a follower, which makes a majority with the leader */
bool second_acknowledged[3];
byte pre_voters[3];    /* incarnations that granted the pre-vote of a cold start */
byte barrier_nodes[3]; /* incarnations seen before the second entry was appended */
byte admitted_nodes[3];

/* The former host of node 2. */
byte host;
byte former_term;
byte former_entries;
bool former_voted;
byte superseding_entries;
byte new_host_voted_for; /* cold-start candidates that have a vote from the new host */

/* History, for the assertions and the fault assumption. */
byte committed_entries;
byte led_terms;
byte faulty_nodes;

/* Temporary variables, reset after use so that they add no states. */
byte prefix_mask;
byte prefix;

/* Sets all bits of prefix_mask below its highest one. */
inline fill_mask() {
  prefix_mask = prefix_mask | (prefix_mask >> 1);
  prefix_mask = prefix_mask | (prefix_mask >> 2);
  prefix_mask = prefix_mask | (prefix_mask >> 4)
}

inline become_follower(n) {
  role[n] = FOLLOWER;
  votes[n] = 0;
  first_acknowledged[n] = 0;
  second_acknowledged[n] = 0;
  pre_voters[n] = 0;
  barrier_nodes[n] = 0;
  admitted_nodes[n] = 0;
  new_host_voted_for = new_host_voted_for & ~BIT(n)
}

#define IS_STALE(n) (n == 2 && host == STALE_HOST)
#define IS_SUPERSEDED(n, observer) (IS_STALE(n) && (entries[observer] & superseding_entries) != 0)

inline mark_recovering(n) {
  verified_nodes = verified_nodes & ~BIT(n);
  if
  :: IS_STALE(n) -> host = FINAL_HOST; superseding_entries = 0; new_host_voted_for = 0
  :: else
  fi
}

inline cast_cold_vote(n, candidate) {
  new_host_voted_for = new_host_voted_for | (n == 2 && host == NEW_HOST -> BIT(candidate) : 0);
#if COLD_VOTE_ENDS_VERIFICATION
  mark_recovering(n)
#endif
}

inline mark_verified(n) {
  verified_nodes = verified_nodes | BIT(n);
  voted_nodes = voted_nodes | BIT(n);
  faulty_nodes = faulty_nodes & ~BIT(n)
}

inline start_election(n, kind) {
  become_follower(n);
  term[n]++;
  role[n] = kind;
  voted_nodes = voted_nodes | BIT(n);
  votes[n] = BIT(n);
  pre_voters[n] = (kind == COLD_CANDIDATE -> ALL_NODES - BIT(n) : 0)
}

inline become_leader(n) {
  assert(!HAS(led_terms, term[n]));
  led_terms = led_terms | BIT(term[n]);
  role[n] = LEADER;
  votes[n] = 0;
  pre_voters[n] = 0;
  entries[n] = entries[n] | FIRST_ENTRY(n);
#if RECORD_COLD_VOTERS
  superseding_entries = superseding_entries | (HAS(new_host_voted_for, n) -> FIRST_ENTRY(n) : 0);
#endif
  new_host_voted_for = new_host_voted_for & ~BIT(n);
  mark_verified(n)
}

/* Of two committed logs, one must be a prefix of the other. */
inline commit_prefix() {
  prefix_mask = (prefix < committed_entries -> prefix : committed_entries);
  fill_mask();
  assert((prefix & prefix_mask) == (committed_entries & prefix_mask));
  committed_entries = committed_entries | prefix;
  prefix = 0;
  prefix_mask = 0
}

inline forget_incarnation(n, observer) {
#if BIND_COLD_VOTES
  pre_voters[observer] = pre_voters[observer] & ~BIT(n);
#endif
#if BIND_ADMISSION
  barrier_nodes[observer] = barrier_nodes[observer] & ~BIT(n);
  admitted_nodes[observer] = admitted_nodes[observer] & ~BIT(n);
#endif
}

inline reboot_node(n) {
  become_follower(n);
  forget_incarnation(n, 0);
  forget_incarnation(n, 1);
  forget_incarnation(n, 2);
#if DISTRUST_DISK
  mark_recovering(n)
#endif
}

inline lose_data(n) {
  reboot_node(n);
  faulty_nodes = faulty_nodes | BIT(n);
  voted_nodes = voted_nodes & ~BIT(n)
}

#define MAY_LOSE_DATA(n) (!ASSUME_MINORITY_LOSS || (faulty_nodes & ~BIT(n)) == 0)
#define HAS_WON(n) \
  (IS_MAJORITY(votes[n]) && (role[n] == CANDIDATE || !REQUIRE_UNANIMITY || votes[n] == ALL_NODES))

inline step_node(n) {
  if
  :: d_step { term[n] < MAX_TERM && HAS(verified_nodes, n) -> start_election(n, CANDIDATE) }
  :: d_step { term[n] < MAX_TERM -> start_election(n, COLD_CANDIDATE); cast_cold_vote(n, n) }
  :: d_step { HAS_WON(n) -> become_leader(n) }
  :: d_step { role[n] == LEADER && (entries[n] & SECOND_ENTRY(n)) == 0 ->
       entries[n] = entries[n] | SECOND_ENTRY(n);
       superseding_entries = superseding_entries |
         (host == NEW_HOST && !HAS(verified_nodes, 2) -> SECOND_ENTRY(n) : 0);
       barrier_nodes[n] = ALL_NODES - verified_nodes }
  :: d_step { first_acknowledged[n] ->
       prefix = entries[n] & ~SECOND_ENTRY(n);
       commit_prefix() }
  :: d_step { second_acknowledged[n] ->
       prefix = entries[n];
       commit_prefix();
       admitted_nodes[n] = admitted_nodes[n] | barrier_nodes[n] }
  :: d_step { reboot_node(n) }
  /* Repeating these two steps gives any older or empty disk. */
  :: d_step { MAY_LOSE_DATA(n) ->
       lose_data(n);
       prefix_mask = entries[n];
       fill_mask();
       entries[n] = entries[n] & (prefix_mask >> 1);
       prefix_mask = 0 }
  :: d_step { MAY_LOSE_DATA(n) && term[n] > 0 && entries[n] < FIRST_ENTRY(n) ->
       lose_data(n);
       term[n]-- }
  fi
}

/* Node peer receives a message from node n. */
inline step_pair(n, peer) {
  if
  :: d_step { term[peer] < term[n] ->
       become_follower(peer);
       term[peer] = term[n];
       voted_nodes = voted_nodes & ~BIT(peer) }
  :: d_step { term[peer] == term[n] && !HAS(voted_nodes, peer) && entries[n] >= entries[peer] &&
       ((role[n] == CANDIDATE && HAS(verified_nodes, peer)) || HAS(pre_voters[n], peer)) ->
       voted_nodes = voted_nodes | BIT(peer);
       if
       :: role[n] == COLD_CANDIDATE -> cast_cold_vote(peer, n); votes[n] = votes[n] | BIT(peer)
       :: role[n] == CANDIDATE && IGNORE_SUPERSEDED_VOTES && IS_SUPERSEDED(peer, n)
       :: else -> votes[n] = votes[n] | BIT(peer)
       fi;
       admitted_nodes[n] = admitted_nodes[n] | (pre_voters[n] & BIT(peer) & ~verified_nodes) }
  :: d_step { role[n] == LEADER && term[peer] == term[n] ->
       become_follower(peer);
       entries[peer] = entries[n];
       if
       :: IS_SUPERSEDED(peer, peer) -> reboot_node(peer)
       :: else
       fi;
       if
       :: !REQUIRE_BARRIER || HAS(admitted_nodes[n], peer) -> mark_verified(peer)
       :: else
       fi;
       if
       :: IGNORE_RECOVERING_ACKS && !HAS(verified_nodes, peer)
       :: else ->
          first_acknowledged[n] = 1;
          second_acknowledged[n] = ((entries[n] & SECOND_ENTRY(n)) != 0)
       fi }
  fi
}

inline step_host() {
  if
  :: d_step { host == FIRST_HOST && HAS(verified_nodes, 2) ->
       former_term = term[2];
       former_entries = entries[2];
       former_voted = HAS(voted_nodes, 2);
       reboot_node(2);
       host = NEW_HOST }
  :: d_step { host == NEW_HOST && MAY_LOSE_DATA(2) ->
       lose_data(2);
       term[2] = former_term;
       entries[2] = former_entries;
       voted_nodes = voted_nodes | (former_voted -> BIT(2) : 0);
       verified_nodes = verified_nodes | BIT(2);
       former_term = 0;
       former_entries = 0;
       former_voted = 0;
       host = STALE_HOST }
  fi
}

active proctype cluster() {
  do
  :: step_host()
  :: step_node(0)
  :: step_node(1)
  :: step_node(2)
  :: step_pair(0, 1)
  :: step_pair(0, 2)
  :: step_pair(1, 0)
  :: step_pair(1, 2)
  :: step_pair(2, 0)
  :: step_pair(2, 1)
  od
}
