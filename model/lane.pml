/*
 * The lane protocol of docs/lane-protocol.md, for SPIN. model/run checks it at small bounds, and
 * then once with each rule taken out (-DWITHOUT_...), which must break an invariant.
 *
 * A message is one atomic step in which the receiver reads the sender. What it has read stays in
 * its tallies and may be used much later, which stands for delay. Loss is a step not taken. Every
 * timeout may fire at any time. A replaced process runs on for ever, and is never told to stop.
 */

/* Bounds. Sets of nodes are bit masks. */
#ifndef NODES
#define NODES 3
#endif
#ifndef FOUNDERS
#define FOUNDERS 7
#endif
#ifndef TERMS
#define TERMS 2
#endif
#ifndef ENTRIES
#define ENTRIES 2
#endif
#ifndef RESTARTS /* starts with the disk as it was */
#define RESTARTS 0
#endif
#ifndef LOSSES /* starts with an empty or an old disk, of which at most one is outstanding */
#define LOSSES 0
#endif
#ifndef BACKUPS /* 1: a disk may be put back to any earlier moment. 0: it can only be emptied */
#define BACKUPS 0
#endif
#ifndef REPLACED /* 1: when a disk is lost, the process that had it may live on */
#define REPLACED 0
#endif
#ifndef CHANGES /* changes of holders that are begun, each to one of the sets in TARGETS */
#define CHANGES 0
#endif
#ifndef TARGETS /* bit s is set if s is such a set */
#define TARGETS 0
#endif

#define PROCESSES (NODES + REPLACED)
#define NOBODY 255
#define bit(n) (1 << (n))
#define count(s) (((s) & 1) + ((s) >> 1 & 1) + ((s) >> 2 & 1) + ((s) >> 3 & 1) + ((s) >> 4 & 1))
#define majority(s, of) (2 * count((s) & (of)) > count(of))
#define voters(p) (P[p].holders | P[p].next)
#ifdef WITHOUT_JOINT_QUORUM
#define quorum(p, s) (P[p].next == 0 -> majority(s, P[p].holders) : majority(s, P[p].next))
#else
#define quorum(p, s) (majority(s, P[p].holders) && (P[p].next == 0 || majority(s, P[p].next)))
#endif

/* An entry is its term, and the incarnation that appended it. Only the checks look at the latter. */
#define termOf(entry) ((entry) >> 3)
#define end(p) (P[p].length == 0 -> 0 : termOf(P[p].log[P[p].length - 1]) * 8 + P[p].length)
#define newer(p, q) (P[p].stamp * 16 + P[p].version > P[q].stamp * 16 + P[q].version)
#define alive(p) (P[p].node != NOBODY)

mtype = { STARTING, FOLLOWER, LEADER };

typedef Process {
  byte node;
  byte incarnation;
  mtype role;
  /* On its disk. */
  byte term;
  byte length;
  byte log[ENTRIES];
  byte holders;
  byte next;
  byte stamp; /* the configuration's term */
  byte version;
  byte known[NODES]; /* the newest incarnation of each node */
  /* In its memory. */
  byte heard; /* while STARTING, who has reported; later, who has voted in this term */
  byte floor;
  bool spent; /* it may have led in this term already */
  byte inherited;
  byte barrier;
  byte installed; /* who has saved this leader's configuration */
  byte synced[NODES];
  byte early[NODES]; /* what that follower has been told that it may commit with the leader alone */
}

Process P[PROCESSES];
Process backup;
byte owner[TERMS + 1];
byte restarts, losses, changes;

/* What the checks remember: each committed entry, and the earliest term in which it was. */
byte committed[ENTRIES];
byte committedIn[ENTRIES];

hidden byte i, j, n, set;

/* SPIN does not let a loop end an atomic step, so some of these end with a skip. */

/* Invariant 1: two entries with one number are never both committed. */
inline commit(p, upTo) {
  for (j : 0 .. upTo - 1) {
    assert(committed[j] == 0 || committed[j] == P[p].log[j]);
    committedIn[j] = (committed[j] == 0 || P[p].term < committedIn[j] -> P[p].term : committedIn[j]);
    committed[j] = P[p].log[j]
  }
}

/* Invariant 2: a leader has every entry that was committed in an earlier term. */
inline checkLeaders() {
  for (i : 0 .. PROCESSES - 1) {
    for (j : 0 .. ENTRIES - 1) {
      assert(P[i].role != LEADER || committed[j] == 0 || committedIn[j] >= P[i].term ||
             P[i].log[j] == committed[j])
    }
  }
  skip
}

inline stopLeading(p) {
  P[p].inherited = 0; P[p].barrier = 0; P[p].installed = 0;
  for (j : 0 .. NODES - 1) { P[p].synced[j] = 0; P[p].early[j] = 0 }
  skip
}

inline fence(p, newTerm) {
  P[p].term = newTerm; P[p].spent = false; stopLeading(p);
  if
  :: P[p].role != STARTING -> P[p].role = FOLLOWER; P[p].heard = 0
  :: else
  fi
}

/* Step 3: what an earlier incarnation said is forgotten. */
inline learnIncarnation(p, m, number) {
  if
#ifdef WITHOUT_INCARNATIONS
  :: number != P[p].known[m] && m != P[p].node ->
#else
  :: number > P[p].known[m] && m != P[p].node ->
#endif
     P[p].known[m] = number;
#ifndef WITHOUT_FORGETTING
     P[p].heard = P[p].heard & ~bit(m); P[p].installed = P[p].installed & ~bit(m);
     P[p].synced[m] = 0
#endif
  :: else
  fi
}

inline learnConfiguration(p, from) {
  if
  :: newer(from, p) ->
     P[p].holders = P[from].holders; P[p].next = P[from].next;
     P[p].stamp = P[from].stamp; P[p].version = P[from].version;
     if
     :: P[p].stamp > P[p].term -> fence(p, P[p].stamp)
     :: else -> if :: P[p].role == LEADER -> P[p].role = FOLLOWER; stopLeading(p) :: else fi
     fi
  :: else
  fi
}

#ifdef WITHOUT_INCARNATIONS
#define listens(p, q) true
#else
#define listens(p, q) (P[p].known[P[q].node] <= P[q].incarnation)
#endif
#define inSession(p, q) (alive(q) && P[p].node != P[q].node && listens(p, q) && listens(q, p))

inline noteEarlyCommits(p) {
  for (j : 0 .. NODES - 1) {
    if
    :: j != P[p].node && quorum(p, bit(j) | bit(P[p].node)) -> P[p].early[j] = P[p].length
    :: else
    fi
  }
  skip
}

inline install(p) {
  P[p].installed = bit(P[p].node);
  P[p].barrier = (P[p].length > P[p].inherited -> P[p].length : P[p].inherited + 1);
  noteEarlyCommits(p)
}

/* Sets n to the highest entry that a quorum has synced. */
inline syncedByQuorum(p) {
  n = 0;
  for (i : 1 .. P[p].length) {
    set = bit(P[p].node);
    for (j : 0 .. NODES - 1) { set = set | (P[p].synced[j] >= i -> bit(j) : 0) }
    n = (quorum(p, set) -> i : n)
  }
}

/* Step 10. */
inline commitAsLeader(p) {
  syncedByQuorum(p);
  if
#ifdef WITHOUT_OWN_ENTRY
  :: n > 0 -> commit(p, n)
#else
  :: n > P[p].inherited -> commit(p, n)
#endif
  :: else
  fi
}

/* Step 4. */
inline admitIfHeard(p) {
  if
#ifdef WITHOUT_HEARING_ALL
  :: quorum(p, P[p].heard | bit(P[p].node)) ->
#else
  :: (voters(p) & ~(P[p].heard | bit(P[p].node))) == 0 ->
#endif
     P[p].role = FOLLOWER; P[p].heard = 0;
#ifndef WITHOUT_SPENT_TERM
     P[p].spent = (owner[P[p].term] == P[p].node)
#endif
  :: else
  fi
}

#ifdef WITHOUT_LOG_CHECK
#define backs(q, p) (P[q].role != STARTING && end(p) >= P[q].floor)
#else
#define backs(q, p) (P[q].role != STARTING && end(p) >= P[q].floor && end(p) >= end(q))
#endif
#define isCandidate(p) (P[p].role == FOLLOWER && owner[P[p].term] == P[p].node && !P[p].spent)

/* Process p takes a report from process q, which has saved p's incarnation first. */
inline takeReport(p, q) {
  learnIncarnation(q, P[p].node, P[p].incarnation);
  learnIncarnation(p, P[q].node, P[q].incarnation);
#if !defined(WITHOUT_PASSING_ON) && !defined(WITHOUT_INCARNATIONS)
  for (i : 0 .. NODES - 1) { learnIncarnation(p, i, P[q].known[i]) }
#endif
#ifdef WITHOUT_NEWEST_CONFIGURATION
  if :: !isCandidate(p) -> learnConfiguration(p, q) :: else fi;
#else
  learnConfiguration(p, q);
#endif
  if :: P[q].term > P[p].term -> fence(p, P[q].term) :: else fi;
  if
  :: P[p].role == STARTING ->
     P[p].heard = P[p].heard | bit(P[q].node);
#ifndef WITHOUT_FLOOR
     P[p].floor = (end(q) > P[p].floor && end(q) > end(p) -> end(q) : P[p].floor);
#endif
     admitIfHeard(p)
  :: isCandidate(p) && P[q].term == P[p].term && backs(q, p) ->
     P[p].heard = P[p].heard | bit(P[q].node)
  :: P[p].role == LEADER && P[q].term == P[p].term ->
     n = 0;
     do
     :: P[q].role != STARTING && n < P[p].length && termOf(P[p].log[n]) == termOf(P[q].log[n]) -> n++
     :: else -> break
     od;
     P[p].synced[P[q].node] = n;
#if CHANGES
     if :: !newer(p, q) -> P[p].installed = P[p].installed | bit(P[q].node) :: else fi;
#endif
     commitAsLeader(p)
  :: else
  fi
}

/* Step 9: p takes one more entry from leader q. Step 11: it may commit with the leader alone. */
inline takeEntry(p, q) {
  learnIncarnation(p, P[q].node, P[q].incarnation);
  if :: P[q].term > P[p].term -> fence(p, P[q].term) :: else fi;
  n = 0;
  do
  :: n < P[q].length && termOf(P[p].log[n]) == termOf(P[q].log[n]) -> n++
  :: else -> break
  od;
  if
  :: n < P[q].length ->
     for (j : n .. ENTRIES - 1) { P[p].log[j] = 0 }
     P[p].log[n] = P[q].log[n]; n++; P[p].length = n
  :: else
  fi;
  P[p].floor = (end(p) >= P[p].floor -> 0 : P[p].floor);
  n = (P[q].early[P[p].node] < n -> P[q].early[P[p].node] : n);
  if
  :: n > 0 && termOf(P[p].log[n - 1]) == P[p].term -> commit(p, n)
  :: else
  fi
}

inline copyDisk(to, from) {
  to.term = from.term; to.length = from.length; to.holders = from.holders; to.next = from.next;
  to.stamp = from.stamp; to.version = from.version;
  for (j : 0 .. ENTRIES - 1) { to.log[j] = from.log[j] }
  for (j : 0 .. NODES - 1) { to.known[j] = from.known[j] }
  skip
}

/* An emptied node knows only whom to ask first: the holders that the layout gives. */
inline emptyDisk(disk) {
  disk.term = 0; disk.length = 0; disk.holders = FOUNDERS; disk.next = 0; disk.stamp = 0; disk.version = 0;
  for (j : 0 .. ENTRIES - 1) { disk.log[j] = 0 }
  for (j : 0 .. NODES - 1) { disk.known[j] = 0 }
}

/* Steps 1 and 2. The hellos that find a higher number are left out: a counter gives one. */
inline start(p) {
  P[p].incarnation = restarts + losses;
#ifdef WITHOUT_SAVED_INCARNATIONS
  for (j : 0 .. NODES - 1) { P[p].known[j] = 0 }
#endif
  P[p].known[P[p].node] = P[p].incarnation;
  P[p].role = STARTING; P[p].heard = 0; P[p].floor = 0; P[p].spent = false; stopLeading(p)
}

/* Sets n to whether every node has caught up, so that the next disk may be lost. */
inline allWhole() {
  n = true;
  for (j : 0 .. NODES - 1) { n = n && P[j].role != STARTING && P[j].floor == 0 }
}

#define isSettled(p) (P[p].role == LEADER && SAVED_BY_QUORUM(p) && PAST_BARRIER(p))
#ifdef WITHOUT_SAVED_CONFIGURATION
#define SAVED_BY_QUORUM(p) true
#else
#define SAVED_BY_QUORUM(p) quorum(p, P[p].installed)
#endif
#ifdef WITHOUT_BARRIER
#define PAST_BARRIER(p) true
#else
#define PAST_BARRIER(p) (n >= P[p].barrier)
#endif

#define REPORT(q) :: d_step { q < PROCESSES && alive(p) && inSession(p, q % PROCESSES) -> \
                              takeReport(p, q % PROCESSES); checkLeaders() }
#define ENTRY(q) :: d_step { q < PROCESSES && alive(p) && inSession(p, q % PROCESSES) \
                             && P[p].role != STARTING && P[q % PROCESSES].role == LEADER \
                             && P[q % PROCESSES].term >= P[p].term -> \
                             takeEntry(p, q % PROCESSES); checkLeaders() }
/* Step 6. A term gets its owner when it is first used. */
#define FENCE(t, m) :: d_step { t <= TERMS && m < NODES && alive(p) && P[p].role != STARTING \
                                && t > P[p].term && (voters(p) & bit(m)) != 0 \
                                && (owner[t % (TERMS + 1)] == m || owner[t % (TERMS + 1)] == NOBODY) -> \
                                owner[t % (TERMS + 1)] = m; fence(p, t) }
#define FENCES(t) FENCE(t, 0) FENCE(t, 1) FENCE(t, 2) FENCE(t, 3) FENCE(t, 4)
/* Step 13. */
#define CHANGE(s) :: d_step { (TARGETS >> s & 1) && changes < CHANGES && P[p].role == LEADER \
                              && P[p].next == 0 && P[p].holders != s \
                              && (P[p].holders & bit(P[p].node)) != 0 -> \
                              syncedByQuorum(p); \
                              if \
                              :: isSettled(p) -> changes++; P[p].next = s; P[p].version++; install(p) \
                              :: else \
                              fi }

proctype Node(byte p) {
  do
  REPORT(0) REPORT(1) REPORT(2) REPORT(3) REPORT(4) REPORT(5)
  ENTRY(0) ENTRY(1) ENTRY(2) ENTRY(3) ENTRY(4) ENTRY(5)
  FENCES(2) FENCES(3) FENCES(4)
  CHANGE(1) CHANGE(2) CHANGE(3) CHANGE(4) CHANGE(5) CHANGE(6) CHANGE(7) CHANGE(11) CHANGE(13)
  CHANGE(14)

  /* Step 7. */
  :: d_step {
       alive(p) && isCandidate(p) && backs(p, p) && (voters(p) & bit(P[p].node)) != 0 &&
       quorum(p, P[p].heard | bit(P[p].node)) ->
       P[p].role = LEADER; P[p].spent = true; P[p].heard = 0; P[p].inherited = P[p].length;
#if CHANGES && !defined(WITHOUT_STAMP)
       P[p].stamp = P[p].term;
#endif
       install(p); checkLeaders()
     }

  /* Step 8. */
  :: d_step {
       P[p].role == LEADER && P[p].length < ENTRIES ->
       P[p].log[P[p].length] = P[p].term * 8 + P[p].incarnation; P[p].length++;
       noteEarlyCommits(p)
     }

  /* Step 14. */
  :: d_step {
       P[p].role == LEADER && P[p].next != 0 ->
       syncedByQuorum(p);
       if
       :: isSettled(p) -> P[p].holders = P[p].next; P[p].next = 0; P[p].version++; install(p)
       :: else
       fi
     }

  :: d_step { p < NODES && restarts < RESTARTS -> restarts++; start(p) }

  :: d_step {
       BACKUPS && p < NODES && losses < LOSSES && backup.node == NOBODY ->
       backup.node = p; copyDisk(backup, P[p])
     }

  :: d_step {
       p < NODES && losses < LOSSES && (backup.node == p || backup.node == NOBODY) ->
       allWhole();
       if
       :: n || losses == 0 ->
#if REPLACED
          if
          :: !alive(NODES) ->
             copyDisk(P[NODES], P[p]);
             P[NODES].node = p; P[NODES].incarnation = P[p].incarnation; P[NODES].role = P[p].role;
             P[NODES].heard = P[p].heard; P[NODES].floor = P[p].floor; P[NODES].spent = P[p].spent;
             P[NODES].inherited = P[p].inherited; P[NODES].barrier = P[p].barrier;
             P[NODES].installed = P[p].installed;
             for (j : 0 .. NODES - 1) {
               P[NODES].synced[j] = P[p].synced[j]; P[NODES].early[j] = P[p].early[j]
             }
          :: else
          fi;
#endif
          if :: backup.node == p -> copyDisk(P[p], backup) :: else -> emptyDisk(P[p]) fi;
          backup.node = NOBODY; emptyDisk(backup);
          losses++; start(p)
       :: else
       fi
     }
  od
}

/* Node 0 has just been elected in term 1, and every log is empty. */
init {
  atomic {
    d_step {
      backup.node = NOBODY; emptyDisk(backup);
      for (i : 0 .. TERMS) { owner[i] = NOBODY }
      for (i : 0 .. PROCESSES - 1) {
        emptyDisk(P[i]);
        P[i].node = (i < NODES -> i : NOBODY); P[i].role = FOLLOWER; P[i].term = 1;
        P[i].stamp = (CHANGES > 0); P[i].version = (CHANGES > 0)
      }
      owner[1] = 0; P[0].role = LEADER; P[0].spent = true; install(0); skip
    }
    byte p;
    for (p : 0 .. PROCESSES - 1) { run Node(p) }
  }
}
