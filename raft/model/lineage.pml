/*
 * An exhaustive model of lineages and of copied disks (docs/consensus.md). Run ./check.
 *
 * The disks of three voters are copied. The copies may run as a second cluster, and the copy of
 * node 2 may then replace the original. The model asserts that:
 * - only exact clones elect a leader;
 * - no disk is superseded before that replacement, and no verified majority after it;
 * - a follower never takes another cluster's entries for its leader's;
 * - every leader of the original cluster has all of that cluster's commits.
 *
 * Abstractions:
 * - The copies run first, while the originals are stopped. Only the last disk of theirs is kept.
 * - An election, a replication and an admission are each one step, as in membership.pml.
 * - The entries form a tree, and a log is the path to its last entry. Two entries of different
 *   clusters can have one position, which is a term and an index.
 * - An incarnation is the entry that first names it, and a lineage is a set of entries.
 * - A restart stands for any number of restarts without a leader or a cold start.
 */

#ifndef MAX_ENTRY
#define MAX_ENTRY 4
#endif

/* This model has more states for each entry than membership.pml. */
#define LAST_ENTRY (MAX_ENTRY - 1)

/* Each of these flags is a part of the rule. The check script turns them off one at a time. */
#ifndef COPY_IS_DAMAGED
#define COPY_IS_DAMAGED 1
#endif
#ifndef RECORD_ONLY_WHEN_SEEN
#define RECORD_ONLY_WHEN_SEEN 1
#endif
#ifndef RECORD_WITH_COLD_VOTE
#define RECORD_WITH_COLD_VOTE 1
#endif
#ifndef OUTNUMBER_REPORTS
#define OUTNUMBER_REPORTS 1
#endif
#ifndef COMPARE_INCARNATIONS
#define COMPARE_INCARNATIONS 1
#endif

#define COPIES_RUN 0
#define ORIGINALS_RUN 1
#define COPY_HAS_JOINED 2

/* The incarnation of a node that no entry names yet. */
#define UNNAMED 7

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
  byte index;
  byte ancestors; /* including the entry itself */
  byte incarnation[3]
}
Entry entry[LAST_ENTRY + 1];
byte newest_entry;

/* On disk. */
byte term[3];
byte last[3];
byte lineage[3] = 1;
byte damaged_nodes;

/* In memory. */
byte incarnation[3];
byte leaders;
byte verified_nodes;
byte exited_nodes;

/* The disk that the copy of node 2 has left. */
byte phase;
bool is_exact_clone;
byte copy_term;
byte copy_last;
byte copy_lineage;

/* History, for the assertions. */
byte committed;

/* Temporary variables, reset after use so that they add no states. */
byte index;
byte other_index;
byte choice;
bool is_refused;

#define OWN(n) entry[last[n]]
#define RANK(n) (OWN(n).term * 16 + OWN(n).index)
#define IS_NAMED(n, peer) (OWN(n).incarnation[peer] == incarnation[peer])
#define COUNTED_NODES(n) (verified_nodes & SELECT(IS_NAMED, n))
#define WOULD_GRANT(n, peer) (RANK(n) >= RANK(peer) && !HAS(exited_nodes, peer))
#define REPORTS(n, peer) (peer != n && !HAS(exited_nodes, peer) && RANK(peer) >= RANK(n) && \
  !HAS(lineage[n], OWN(peer).incarnation[n]))
#define MIN_REPORT_COUNT(n) (OUTNUMBER_REPORTS && HAS(verified_nodes, n) -> 2 : 1)
#define IS_SUPERSEDED(unused, n) (REPORTS(n, 0) + REPORTS(n, 1) + REPORTS(n, 2) >= MIN_REPORT_COUNT(n))
#define LOST_NODES(n) \
  (damaged_nodes | SELECT(IS_SUPERSEDED, n) | (verified_nodes & ~COUNTED_NODES(n)))
#define HAS_SYNCED(n, peer) (term[peer] == term[n] && last[peer] == last[n])
#define IS_COMMITTED(n) (HAS(leaders, n) && SIZE(SELECT(HAS_SYNCED, n) & COUNTED_NODES(n)) >= 2)
#define HAS_SAME_INCARNATIONS(a, b) (entry[a].incarnation[0] == entry[b].incarnation[0] && \
  entry[a].incarnation[1] == entry[b].incarnation[1] && \
  entry[a].incarnation[2] == entry[b].incarnation[2])

inline append_entry(n) {
  newest_entry++;
  entry[newest_entry].term = term[n];
  entry[newest_entry].index = OWN(n).index + 1;
  entry[newest_entry].ancestors = OWN(n).ancestors | BIT(newest_entry);
  for (index : 0 .. 2) { entry[newest_entry].incarnation[index] = OWN(n).incarnation[index] }
  last[n] = newest_entry
}

/* The newest entry names the incarnation of node n. */
inline name_incarnation(n, is_recorded) {
  incarnation[n] = (incarnation[n] == UNNAMED -> newest_entry : incarnation[n]);
  entry[newest_entry].incarnation[n] = incarnation[n];
  lineage[n] = lineage[n] | (is_recorded -> BIT(incarnation[n]) : 0)
}

inline mark_recovering(n) {
  verified_nodes = verified_nodes & ~BIT(n);
  leaders = leaders & ~BIT(n);
  incarnation[n] = UNNAMED
}

inline mark_verified(n) {
  verified_nodes = verified_nodes | BIT(n);
  damaged_nodes = damaged_nodes & ~BIT(n)
}

/* The set `choice` votes for node n. */
inline elect_leader(n, is_cold) {
  assert(phase != COPIES_RUN || is_exact_clone);
  assert(HAS(OWN(n).ancestors, committed));
  if
  :: newest_entry < LAST_ENTRY ->
     for (index : 0 .. 2) { term[n] = (HAS(choice, index) -> MAX(term[n], term[index]) : term[n]) }
     term[n]++;
     for (index : 0 .. 2) { term[index] = (HAS(choice, index) -> term[n] : term[index]) }
     append_entry(n);
     if
     :: is_cold ->
        for (index : 0 .. 2) { name_incarnation(index, RECORD_WITH_COLD_VOTE) }
        verified_nodes = 0;
        mark_verified(n)
     :: else
     fi;
     leaders = (leaders & ~choice) | BIT(n)
  :: else
  fi;
  index = 0
}

inline step_election(n) {
  if
  :: d_step { HAS(choice, n) && (choice & ~SELECT(WOULD_GRANT, n)) == 0 &&
       (choice & ~COUNTED_NODES(n)) == 0 && SIZE(choice) >= 2 -> elect_leader(n, false) }
  :: d_step { choice == ALL_NODES && SELECT(WOULD_GRANT, n) == ALL_NODES &&
       SIZE(LOST_NODES(n)) < 2 -> elect_leader(n, true) }
  :: else
  fi
}

/* Node `choice` compares its log with that of leader n, at each position that both have. */
inline match_logs(n) {
  for (index : 0 .. LAST_ENTRY) {
    for (other_index : 0 .. LAST_ENTRY) {
      if
      :: HAS(OWN(n).ancestors, index) && HAS(OWN(choice).ancestors, other_index) &&
           entry[index].term == entry[other_index].term &&
           entry[index].index == entry[other_index].index ->
         if
         :: COMPARE_INCARNATIONS && !HAS_SAME_INCARNATIONS(index, other_index) ->
            assert(phase == COPY_HAS_JOINED && choice == 2);
            is_refused = true
         :: else -> assert(index == other_index)
         fi
      :: else
      fi
    }
  }
  index = 0;
  other_index = 0
}

/* Node n leads, and acts on the node `choice`. */
inline step_leader(n) {
  if
  :: d_step { choice == n && IS_COMMITTED(n) && phase != COPIES_RUN &&
       !HAS(entry[committed].ancestors, last[n]) ->
       assert(HAS(OWN(n).ancestors, committed));
       committed = last[n] }
  :: d_step { choice == n && newest_entry < LAST_ENTRY -> append_entry(n); index = 0 }
  :: d_step { choice != n && term[choice] <= term[n] && !HAS(exited_nodes, choice) ->
       term[choice] = term[n];
       leaders = leaders & ~BIT(choice);
       match_logs(n);
       if
       :: is_refused -> mark_recovering(choice); exited_nodes = exited_nodes | BIT(choice)
       :: else ->
          last[choice] = last[n];
          if
          :: IS_NAMED(n, choice) && (entry[incarnation[choice]].incarnation[n] == incarnation[choice] ||
               IS_COMMITTED(n)) -> mark_verified(choice)
          :: else
          fi
       fi;
       is_refused = false }
  :: d_step { choice != n && term[choice] == term[n] && incarnation[choice] == UNNAMED &&
       !HAS(exited_nodes, choice) && IS_COMMITTED(n) && newest_entry < LAST_ENTRY ->
       append_entry(n);
       name_incarnation(choice, true);
       index = 0 }
  :: else
  fi
}

inline restart_node(n) {
  mark_recovering(n);
  /* A lineage that fills up keeps only the incarnation that the node's own log names. */
  lineage[n] = lineage[n] & (RECORD_ONLY_WHEN_SEEN -> 255 : BIT(OWN(n).incarnation[n]))
}

inline step_node(n) {
  if
  :: d_step { restart_node(n) }
  :: d_step { IS_SUPERSEDED(0, n) && !HAS(damaged_nodes, n) ->
       assert(phase == COPY_HAS_JOINED && (n == 2 || !HAS(verified_nodes, n)));
       mark_recovering(n);
       damaged_nodes = damaged_nodes | BIT(n) }
  fi
}

inline step_phase() {
  if
  :: d_step { phase == COPIES_RUN ->
       copy_term = term[2];
       copy_last = last[2];
       copy_lineage = lineage[2];
       for (index : 0 .. 2) { term[index] = 0; last[index] = 0; lineage[index] = 1; incarnation[index] = 0 }
       index = 0;
       is_exact_clone = false;
       damaged_nodes = 0;
       leaders = 0;
       verified_nodes = ALL_NODES;
       phase = ORIGINALS_RUN }
  :: d_step { phase == ORIGINALS_RUN ->
       mark_recovering(2);
       term[2] = copy_term;
       last[2] = copy_last;
       lineage[2] = copy_lineage;
       copy_term = 0;
       copy_last = 0;
       copy_lineage = 0;
       phase = COPY_HAS_JOINED }
  :: else
  fi
}

active proctype cluster() {
  byte node;
  atomic {
    entry[0].ancestors = BIT(0);
    for (node : 0 .. 2) { mark_recovering(node) }
    node = 0;
    if
    :: is_exact_clone = true
    :: damaged_nodes = (COPY_IS_DAMAGED -> ALL_NODES : 0)
    fi
  }
  do
  :: atomic {
       select(node : 0 .. 2);
       if
       :: select(choice : 1 .. 7); step_election(node)
       :: HAS(leaders, node) -> select(choice : 0 .. 2); step_leader(node)
       :: step_node(node)
       :: node == 0 -> step_phase()
       fi;
       node = 0;
       choice = 0
     }
  od
}
