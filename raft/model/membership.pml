/*
 * An exhaustive model of membership change under the rejoin rule (docs/consensus.md). Run ./check.
 *
 * It asserts that every elected leader has every committed entry, and that commits form one chain.
 *
 * Abstractions:
 * - Three nodes, all in every configuration. At first all vote, or only node 0 does.
 * - A leader adds no second learner. A cluster may start with two, which 0.5.0 allowed.
 * - An election, a replication and an admission are each one step. rejoin.pml covers the faults
 *   between their messages.
 * - Every entry is a membership. The entries form a tree, and a log is the path to its last entry.
 * - Node 0 may move to a new host once, in a cold start. Its former host may return at any time.
 */

#ifndef MAX_ENTRY
#define MAX_ENTRY 4
#endif

/* Each of these flags is a part of the rule. The check script turns them off one at a time. */
#ifndef COUNT_UNKNOWN_NODES
#define COUNT_UNKNOWN_NODES 1
#endif
#ifndef COUNT_LEARNERS
#define COUNT_LEARNERS 1
#endif
#ifndef COLD_START_NEEDS_NON_VOTERS
#define COLD_START_NEEDS_NON_VOTERS 1
#endif
#ifndef REMOVE_IN_TWO_ENTRIES
#define REMOVE_IN_TWO_ENTRIES 1
#endif

#define MOVING 1
#define NEW_HOST 2
#define STALE_HOST 3
#define FINAL_HOST 4

#define ALL_NODES 7
#define BIT(n) (1 << (n))
#define HAS(set, n) (((set) & BIT(n)) != 0)
#define SIZE(set) (((set) & 1) + (((set) >> 1) & 1) + (((set) >> 2) & 1))
#define MAX(a, b) ((a) > (b) -> (a) : (b))
#define SELECT(predicate, n) \
  ((predicate(n, 0) -> 1 : 0) | (predicate(n, 1) -> 2 : 0) | (predicate(n, 2) -> 4 : 0))

/* Plural names are sets of nodes, or of entries. */
typedef Entry {
  byte term;
  byte ancestors; /* including the entry itself */
  byte voters;
  byte learners;
  byte leaving_nodes;
  byte removed_nodes
}
Entry entry[MAX_ENTRY + 1];
byte newest_entry;

/* On disk. */
byte term[3];
byte last[3];

/* In memory. */
byte leaders;
byte verified_nodes;
byte cold_voters; /* recovering nodes that the winner of their cold start may admit at once */

/* The former host of node 0. It moves before the first change, so its log ends at entry 0. */
byte host;
byte superseding_entries;

/* History, for the assertions and the fault assumption. */
byte committed;
byte faulty_nodes;

/* Temporary variables, reset after use so that they add no states. */
byte index;
byte choice;

#define OWN(n) entry[last[n]]
#define RANK(n) (OWN(n).term * 16 + last[n])
#define IS_MAJORITY(set, n) (2 * SIZE((set) & OWN(n).voters) > SIZE(OWN(n).voters))
#define COUNTED_NODES(n) (verified_nodes & \
  (host == STALE_HOST && (OWN(n).ancestors & superseding_entries) != 0 -> ~BIT(0) : ALL_NODES))

/* The assumption: the lost disks, also of removed nodes, are fewer than half of any voter set. */
#define TOLERATES(voter_set, lost_set) (2 * SIZE(lost_set) < SIZE(voter_set))

inline append_entry(n) {
  newest_entry++;
  entry[newest_entry].term = term[n];
  entry[newest_entry].ancestors = OWN(n).ancestors | BIT(newest_entry);
  entry[newest_entry].voters = OWN(n).voters;
  entry[newest_entry].learners = OWN(n).learners;
  entry[newest_entry].leaving_nodes = OWN(n).leaving_nodes;
  entry[newest_entry].removed_nodes = OWN(n).removed_nodes;
  last[n] = newest_entry
}

inline mark_recovering(nodes) {
  verified_nodes = verified_nodes & ~(nodes);
  leaders = leaders & ~(nodes);
  host = (host == STALE_HOST && HAS(nodes, 0) -> FINAL_HOST : host)
}

/* The set `choice` votes for node n. Past MAX_ENTRY, only the assertion remains of an election. */
inline elect_leader(n, is_cold) {
  assert(HAS(OWN(n).ancestors, committed));
  if
  :: newest_entry < MAX_ENTRY ->
     for (index : 0 .. 2) { term[n] = (HAS(choice, index) -> MAX(term[n], term[index]) : term[n]) }
     term[n]++;
     for (index : 0 .. 2) { term[index] = (HAS(choice, index) -> term[n] : term[index]) }
     append_entry(n);
     if
     :: is_cold ->
        mark_recovering(choice);
        host = (host == MOVING && HAS(choice, 0) -> NEW_HOST : host);
        superseding_entries = superseding_entries | (host == NEW_HOST -> BIT(newest_entry) : 0);
        verified_nodes = verified_nodes | BIT(n)
     :: else
     fi;
     cold_voters = (is_cold -> choice - BIT(n) : cold_voters & ~choice);
     leaders = (leaders & ~choice) | BIT(n)
  :: else
  fi;
  index = 0
}

#define WOULD_GRANT(n, peer) (RANK(n) >= RANK(peer))
#define CAN_VOTE(n) (HAS(choice, n) && (choice & ~SELECT(WOULD_GRANT, n)) == 0)
#define UNKNOWN_NODES(n) \
  (~(OWN(n).voters | OWN(n).learners | OWN(n).leaving_nodes | OWN(n).removed_nodes))
/* A pre-vote changes no state, so every node that would grant it does. */
#define REFUSING(nodes, n) SIZE((nodes) & ~SELECT(WOULD_GRANT, n))
/* A learner also grants if its later entries record no change or move. */
#define HAS_SAME_MEMBERSHIP(n, peer) (HAS(OWN(peer).ancestors, last[n]) && \
  OWN(peer).voters == OWN(n).voters && OWN(peer).learners == OWN(n).learners && \
  (OWN(peer).ancestors & ~OWN(n).ancestors & superseding_entries) == 0)
#define POSSIBLE_VOTER_COUNT(n) (COUNT_UNKNOWN_NODES * REFUSING(UNKNOWN_NODES(n), n) + \
  (COUNT_LEARNERS && REFUSING(OWN(n).learners & ~SELECT(HAS_SAME_MEMBERSHIP, n), n) == 2 -> 1 : 0))
#define COLD_START_NODES(n) \
  (COLD_START_NEEDS_NON_VOTERS -> ALL_NODES & ~OWN(n).removed_nodes : OWN(n).voters)

#define HAS_SYNCED(n, peer) (term[peer] == term[n] && last[peer] == last[n])
#define IS_COMMITTED(n) \
  (HAS(leaders, n) && IS_MAJORITY(SELECT(HAS_SYNCED, n) & COUNTED_NODES(n), n))
#define MAY_CHANGE(n) \
  (HAS(leaders, n) && HAS(entry[committed].ancestors, last[n]) && newest_entry < MAX_ENTRY)
#define MAY_START_CHANGE(n) (MAY_CHANGE(n) && OWN(n).leaving_nodes == 0)

inline step_election(n) {
  if
  :: d_step { CAN_VOTE(n) && (choice & ~verified_nodes) == 0 &&
       2 * SIZE(choice & COUNTED_NODES(n) & OWN(n).voters) >
         SIZE(OWN(n).voters) + POSSIBLE_VOTER_COUNT(n) -> elect_leader(n, false) }
  :: d_step { CAN_VOTE(n) && (COLD_START_NODES(n) & ~choice) == 0 -> elect_leader(n, true) }
  :: else
  fi
}

/* Node n leads, and acts on the node `choice`. */
inline step_leader(n) {
  if
  :: d_step { MAY_START_CHANGE(n) && HAS(UNKNOWN_NODES(n), choice) && OWN(n).learners == 0 ->
       append_entry(n);
       OWN(n).learners = OWN(n).learners | BIT(choice) }
  :: d_step { MAY_START_CHANGE(n) && HAS(OWN(n).learners & verified_nodes, choice) ->
       append_entry(n);
       OWN(n).learners = OWN(n).learners & ~BIT(choice);
       OWN(n).voters = OWN(n).voters | BIT(choice) }
  :: d_step { MAY_START_CHANGE(n) && HAS(OWN(n).voters, choice) &&
       TOLERATES(OWN(n).voters & ~BIT(choice), faulty_nodes) ->
       append_entry(n);
       OWN(n).voters = OWN(n).voters & ~BIT(choice);
       OWN(n).leaving_nodes = BIT(choice);
       OWN(n).removed_nodes = OWN(n).removed_nodes | (REMOVE_IN_TWO_ENTRIES -> 0 : BIT(choice)) }
  :: d_step { MAY_CHANGE(n) && HAS(OWN(n).leaving_nodes, choice) ->
       append_entry(n);
       OWN(n).leaving_nodes = 0;
       OWN(n).removed_nodes = OWN(n).removed_nodes | BIT(choice) }
  :: d_step { IS_COMMITTED(n) && !HAS(entry[committed].ancestors, last[n]) &&
       TOLERATES(OWN(n).voters, faulty_nodes) ->
       assert(HAS(OWN(n).ancestors, committed));
       committed = last[n] }
  :: d_step { choice != n && term[choice] <= term[n] && HAS(OWN(n).voters | OWN(n).learners, choice) ->
       cold_voters = cold_voters & (term[choice] == term[n] -> ALL_NODES : ~BIT(choice));
       term[choice] = term[n];
       last[choice] = last[n];
       leaders = leaders & ~BIT(choice);
       index = BIT(choice) & ~COUNTED_NODES(n);
       mark_recovering(index);
       if
       :: index != 0 && !(choice == 0 && host == MOVING) &&
            (HAS(cold_voters, choice) || IS_COMMITTED(n)) ->
          verified_nodes = verified_nodes | index;
          cold_voters = cold_voters & ~index;
          faulty_nodes = faulty_nodes & ~index
       :: else
       fi;
       index = 0 }
  :: else
  fi
}

inline reboot_node(n) {
  mark_recovering(BIT(n));
  cold_voters = cold_voters & ~BIT(n)
}

/* Rolls node n back to the entry `choice`. */
inline lose_data(n) {
  reboot_node(n);
  faulty_nodes = faulty_nodes | BIT(n);
  last[n] = choice;
  term[n] = entry[choice].term
}

#define MAY_LOSE_DATA(n) TOLERATES(entry[committed].voters, faulty_nodes | BIT(n))

active proctype cluster() {
  byte node;
  atomic {
    if
    :: entry[0].voters = BIT(0); entry[0].learners = BIT(1) | BIT(2)
    :: entry[0].voters = BIT(0); entry[0].learners = BIT(1)
    :: entry[0].voters = ALL_NODES; newest_entry++ /* This start has the most states. */
    :: entry[0].voters = BIT(0)
    fi;
    entry[0].ancestors = BIT(0);
    verified_nodes = entry[0].voters | entry[0].learners;
    if
    :: leaders = BIT(0); host = FINAL_HOST
    :: reboot_node(0); host = MOVING
    fi
  }
  do
  :: atomic {
       select(node : 0 .. 2);
       if
       :: select(choice : 1 .. 7); step_election(node)
       :: HAS(leaders, node) -> select(choice : 0 .. 2); step_leader(node)
       :: d_step { reboot_node(node) }
       :: MAY_LOSE_DATA(node) ->
          select(choice : 0 .. MAX_ENTRY);
          if
          :: d_step { HAS(OWN(node).ancestors, choice) -> lose_data(node) }
          :: else
          fi
       :: d_step { node == 0 && host == NEW_HOST && MAY_LOSE_DATA(0) ->
            lose_data(0);
            verified_nodes = verified_nodes | BIT(0);
            host = STALE_HOST }
       fi;
       node = 0;
       choice = 0
     }
  od
}
