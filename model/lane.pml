/*
 * The lane protocol of docs/internals/lane-protocol.md, for SPIN. model/run checks it at small bounds, and
 * then once with each rule taken out (-DWITHOUT_...), which must break an invariant.
 *
 * A message is one atomic step in which the receiver reads the sender. What it has read stays in
 * its tallies and may be used much later, which stands for delay. Loss is a step not taken. Every
 * timeout may fire at any time. A replaced process runs on for ever, is never told to stop, and may
 * answer whatever is sent to its node. The bounds below are set with -D.
 */

/* Bounds. A set of nodes is a bit mask. */
#ifndef NODES /* at most 5 */
#define NODES 3
#endif
#ifndef FOUNDERS /* the first holders */
#define FOUNDERS 7
#endif
#ifndef TERMS /* at most 4 */
#define TERMS 2
#endif
#ifndef ENTRIES
#define ENTRIES 2
#endif
#ifndef RESTARTS /* starts with the disk as it was */
#define RESTARTS 0
#endif
#ifndef RESTARTING /* the nodes that may do so */
#define RESTARTING 31
#endif
#ifndef COUNTING /* the followers that count notices of syncs, and so commit by themselves */
#define COUNTING 2
#endif
#ifndef CHANGES /* changes of holders that are begun, each to the set TARGET1 or TARGET2 */
#define CHANGES 0
#endif
#ifndef TARGET1
#define TARGET1 11
#endif
#ifndef TARGET2
#define TARGET2 TARGET1
#endif

/*
 * Lost disks. The nodes that each loss may strike are given, so that a search can be cut into
 * parts. A lost disk is emptied, unless RESTORED or GONE says otherwise. These two and REPLACED are
 * sets of losses: 1 is the first loss, 2 the second, 4 the third, 5 the first and the third.
 */
#ifndef LOSSES /* at most 3 */
#define LOSSES 0
#endif
#ifndef LOSE1
#define LOSE1 31
#endif
#ifndef LOSE2
#define LOSE2 31
#endif
#ifndef LOSE3
#define LOSE3 31
#endif
#ifndef RESTORED /* the disk is put back to any earlier moment, even one before other losses */
#define RESTORED 0
#endif
#ifndef COPIED /* those of the RESTORED disks that know that they are copies, by a seal, a note, a mark or their drives */
#define COPIED 0
#endif
#ifndef RETURNS /* 1: a node that was GONE may come back empty even after its removal, and is heard */
#define RETURNS 0
#endif
#ifndef OLDEST /* 1: every backup is from the lane's first moment, which makes a search far smaller */
#define OLDEST 0
#endif
#ifndef REPLACED /* the process that had the disk lives on. At most two losses */
#define REPLACED 0
#endif
#ifndef GONE /* the node stays away and may be declared gone. It may come back empty */
#define GONE 0
#endif
#ifndef OVERLAP /* 1: a disk may be lost before every node has been whole since the last loss */
#define OVERLAP 0
#endif
#define NOBODY 7
#define bit(n) (1 << (n))
#define has(s, n) ((s) >> (n) & 1)
#define count(s) (has(s, 0) + has(s, 1) + has(s, 2) + has(s, 3) + has(s, 4))
#define lowest(s) ((s) & (32 - (s)))
#define EVERY_NODE (bit(NODES) - 1)
#if count(REPLACED) == 2
#define PROCESSES (NODES + 2)
#elif REPLACED
#define PROCESSES (NODES + 1)
#else
#define PROCESSES NODES
#endif
#if count(RESTORED) == 1
#define BACKUPS 1
#else
#define BACKUPS LOSSES
#endif
#define KEEPS_BACKUPS (RESTORED != 0 && !OLDEST)
#define mayStrike(loss, node) has((loss == 0 -> LOSE1 : (loss == 1 -> LOSE2 : LOSE3)), node)

#define self(p) bit(P[p].node)
#define voters(p) (P[p].disk.holders | P[p].disk.next)
#define isVoter(p) has(voters(p), P[p].node)
#define majority(s, of) (2 * count((s) & (of)) > count(of))
#ifdef WITHOUT_JOINT_QUORUM
#define quorum(p, s) majority(s, (P[p].disk.next == 0 -> P[p].disk.holders : P[p].disk.next))
#else
#define quorum(p, s) (majority(s, P[p].disk.holders) && (P[p].disk.next == 0 || majority(s, P[p].disk.next)))
#endif
#define rank(p) (P[p].disk.stamp * 16 + P[p].disk.version)
#define newer(p, q) (rank(p) > rank(q))

/*
 * An incarnation is a number and, as its nonce, the serial number of the process that claimed it.
 * A mark takes the place of the nonce, and silences every process that has claimed that number.
 */
#define FENCED 1
#define DECLARED_GONE 2
#define numberOf(incarnation) ((incarnation) >> 5)
#define markOf(incarnation) ((incarnation) & 3)
#define marked(incarnation, mark) ((incarnation) & 224 | mark)
#define withoutNonce(incarnation) ((incarnation) & 227)
#define supersedes(a, b) (withoutNonce(a) > withoutNonce(b))
#define FIRST_INCARNATION 32
#define own(p) P[p].disk.known[P[p].node]
#if GONE
#define markOn(p, m) (m < NODES -> (markOf(P[p].disk.known[m % NODES]) == DECLARED_GONE) << m : 0)
#define gone(p) (markOn(p, 0) | markOn(p, 1) | markOn(p, 2) | markOn(p, 3) | markOn(p, 4))
#else
#define gone(p) 0
#endif

/* An entry is its term, and the process that appended it. Only the checks look at the latter. */
#define termOf(entry) ((entry) >> 4)
#define end(p) (P[p].disk.length == 0 -> 0 : termOf(P[p].disk.log[P[p].disk.length - 1]) * 4 + P[p].disk.length)

/* Roles. A process that is RELEARNING or IDLE has not opened the lane, and only answers hellos. */
#define ABSENT 0
#define RELEARNING 1
#define IDLE 2
#define STARTING 3
#define FOLLOWER 4
#define LEADER 5
#define alive(p) (P[p].role != ABSENT)
#define takesPart(p) (P[p].role >= STARTING)
#define admitted(p) (P[p].role >= FOLLOWER)

typedef Disk {
  unsigned term : 3;
  unsigned length : 2;
  unsigned blank : 1;
  unsigned holders : 5;
  unsigned next : 5;
  unsigned stamp : 3; /* the configuration's term */
  unsigned version : 3;
  byte log[ENTRIES];
  byte known[NODES] /* the newest incarnation of each node */
}

typedef Process {
  unsigned node : 3;
  unsigned serial : 3;
  unsigned role : 3;
  unsigned heard : 5; /* who has answered its start; later, who has voted; for a leader, its learners */
  unsigned blanks : 5; /* who has said that it is blank */
  unsigned floor : 5;
  unsigned spent : 1; /* it may have led in this term already */
  unsigned relearnt : 1;
  unsigned exposed : 1; /* it has been replaced, and has seen a reason to ask its home lane */
  unsigned asLearner : 1; /* it claimed when it was no voter, and has not been admitted */
  unsigned inherited : 2;
  unsigned barrier : 3;
  unsigned installed : 5; /* who has saved this leader's configuration */
  byte synced[NODES]; /* how much of the leader's log each node has said that it has */
  Disk disk
}

/* The first NODES are each node's newest process. The rest have been replaced. */
Process P[PROCESSES];
byte owner[TERMS + 1];
byte starts, restarts, losses, changes;
#if KEEPS_BACKUPS
Disk backup[BACKUPS];
byte backupOf[BACKUPS] = NOBODY;
#endif
/* The place, among those that a set of losses names, of one of them. */
#define place(loss, among) count((among) & (bit(loss) - 1))

/* What the assumption and the checks remember. No step of the protocol reads these. */
byte awaited; /* the nodes that have not been whole since the last loss */
byte committed[ENTRIES];
byte committedIn[ENTRIES]; /* the earliest term in which it was */

hidden byte i, j, n, set, newest, incoming, revived;

/* SPIN does not let a loop end an atomic step, so some of these end with a skip. */

/* Invariant 1: two entries with one number are never both committed. Process p has them in its log. */
inline commit(p, upTo) {
  for (j : 0 .. upTo - 1) {
    assert(committed[j] == 0 || committed[j] == P[p].disk.log[j]);
    committedIn[j] = (committed[j] == 0 || P[p].disk.term < committedIn[j] -> P[p].disk.term : committedIn[j]);
    committed[j] = P[p].disk.log[j]
  }
}

inline findNewestConfiguration() {
  newest = 0;
  for (j : 1 .. PROCESSES - 1) { newest = (newer(j, newest) -> j : newest) }
  skip
}

/* What a node's status says. It goes by the node's own knowledge, which may be out of date. */
#ifdef WITHOUT_FULL_SEATS
#define seatsAreFull(p) true
#else
#define seatsAreFull(p) ((gone(p) & voters(p)) == 0)
#endif
#define isWhole(p) (P[p].relearnt && (!isVoter(p) || admitted(p) && P[p].floor == 0 && seatsAreFull(p)))

/* The assumption waits for each node to be whole once. It waits for an absent one until it is removed. */
inline noteWhole(p) {
  if
  :: p < NODES && isWhole(p) -> awaited = awaited & ~bit(p)
  :: else
  fi
}

inline stopLeading(p) {
  P[p].inherited = 0; P[p].barrier = 0; P[p].installed = 0;
  for (j : 0 .. NODES - 1) { P[p].synced[j] = 0 }
  skip
}

inline fence(p, newTerm) {
  P[p].disk.term = newTerm; P[p].spent = false; stopLeading(p);
  if
  :: admitted(p) -> P[p].role = FOLLOWER; P[p].heard = 0
  :: else
  fi
}

inline dropLog(copy) {
  copy.length = 0;
  for (j : 0 .. ENTRIES - 1) { copy.log[j] = 0 }
  skip
}

/* Forgets what node m has acknowledged, and takes `set` out of the tallies of answers. */
inline forget(p, m) {
#ifndef WITHOUT_FORGETTING
  P[p].heard = P[p].heard & ~set; P[p].installed = P[p].installed & ~set;
#ifdef WITHOUT_NOTICES_INCARNATION
  P[p].synced[m] = (P[p].role == LEADER -> 0 : P[p].synced[m]);
#else
  P[p].synced[m] = 0;
#endif
#endif
  skip
}

#ifdef WITHOUT_FENCING_TIES
#define isTie(a, b) false
#else
#define isTie(a, b) (a != b && withoutNonce(a) == withoutNonce(b))
#endif

/* Merging memberships. Two claims of one number silence each other. What a silenced process said is forgotten. */
inline learnIncarnation(p, m, incarnation) {
  if
#ifdef WITHOUT_INCARNATIONS
  :: incarnation != P[p].disk.known[m] && m != P[p].node ->
#else
  :: isTie(incarnation, P[p].disk.known[m]) && m != P[p].node ->
     P[p].disk.known[m] = marked(incarnation, FENCED); set = (P[p].role == RELEARNING -> 0 : bit(m)); forget(p, m)
  :: supersedes(incarnation, P[p].disk.known[m]) && m != P[p].node ->
#endif
     set = (P[p].role == RELEARNING && numberOf(incarnation) == numberOf(P[p].disk.known[m]) -> 0 : bit(m));
     P[p].disk.known[m] = incarnation;
#ifdef WITHOUT_FORGETTING_REPLIES
     set = (P[p].role == RELEARNING -> 0 : set);
#endif
     forget(p, m)
  :: else
  fi
}

/* A process claims an incarnation when it finds that it is a voter, is invited to learn, or has met a rival. */
inline claim(p) {
  stopLeading(p); P[p].role = STARTING; P[p].heard = 0; P[p].floor = 0;
  P[p].asLearner = REPLACED != 0 && !isVoter(p);
  assert(numberOf(own(p)) < 7);
  P[p].disk.known[P[p].node] = (numberOf(own(p)) + 1) * 32 + P[p].serial * 4
}

/* A process that has not opened the lane fences whichever process of its node has. */
inline fenceEarlierProcess(p) {
#ifndef WITHOUT_FENCING
  if
  :: own(p) != 0 && markOf(own(p)) == 0 -> P[p].disk.known[P[p].node] = marked(own(p), FENCED); P[p].heard = 0
  :: else
  fi
#else
  skip
#endif
}

/*
 * The home lane is not modelled. A poll of it tells a process whether it has been replaced, which
 * holds because its successor does not relearn before it has been admitted there. A process that has
 * itself not been admitted there passes only once all voters have saved its claim, which makes it the
 * successor.
 */
#define isReplaced(p) (p >= NODES)
#ifdef WITHOUT_HOME_POLL
#define passesHomePoll(p) true
#else
#define passesHomePoll(p) (!isReplaced(p))
#endif

#define mayClaim(p) (passesHomePoll(p) || !P[p].exposed && markOf(own(p)) != FENCED)

#define isRival(incarnation, p) (incarnation != own(p) && numberOf(incarnation) >= numberOf(own(p)))

/*
 * A replaced process that has been admitted halts on such a message from q, before it merges it. It
 * can do more harm if that never arrives. A fence, or a rival with its own number, halts no process.
 * With STILL_STARTING it goes on instead, as one does in another node's lane.
 */
#define halts(incarnation, p) (admitted(p) && supersedes(incarnation, own(p)) && markOf(incarnation) != FENCED)
#if defined(WITHOUT_INCARNATIONS) || defined(STILL_STARTING)
#define wouldStop(p, q) false
#elif defined(WITHOUT_HOME_POLL)
/*
 * The two processes could now outbid each other for ever. This search has only to find one
 * counterexample, so it leaves out the runs in which the replaced process hears of its rival.
 */
#define wouldStop(p, q) (isReplaced(p) && takesPart(p) && isRival(P[q].disk.known[P[p].node], p))
#else
#define wouldStop(p, q) (isReplaced(p) && halts(P[q].disk.known[P[p].node], p))
#endif

/* Process p is told of an incarnation of its own node. */
inline learnOwnIncarnation(p, incarnation) {
  if
  :: !takesPart(p) && supersedes(incarnation, own(p)) ->
     P[p].disk.known[P[p].node] = incarnation;
     P[p].exposed = !passesHomePoll(p)
  :: takesPart(p) && !isReplaced(p) && isRival(incarnation, p) ->
     P[p].disk.known[P[p].node] = incarnation; claim(p)
#ifndef WITHOUT_INCARNATIONS
  :: takesPart(p) && isReplaced(p) && isRival(incarnation, p) ->
     /* It gives up its claim, and goes on answering hellos. */
     P[p].disk.known[P[p].node] = (isTie(incarnation, own(p)) -> marked(incarnation, FENCED) : incarnation);
     stopLeading(p); P[p].role = RELEARNING; P[p].heard = 0; P[p].floor = 0; P[p].asLearner = false;
     P[p].exposed = !passesHomePoll(p)
#endif
  :: else
  fi
}

/* What follows when p has a configuration that it did not make as the leader. */
inline configurationChanged(p) {
  if
  :: P[p].disk.stamp > P[p].disk.term -> fence(p, P[p].disk.stamp)
  :: else -> if :: P[p].role == LEADER -> P[p].role = FOLLOWER; P[p].heard = 0; stopLeading(p) :: else fi
  fi;
#ifndef WITHOUT_NOTICES_CONFIGURATION
  for (j : 0 .. NODES - 1) { P[p].synced[j] = 0 }
#endif
  skip
}

inline learnConfiguration(p, from) {
  if
  :: newer(from, p) ->
     P[p].disk.holders = P[from].disk.holders; P[p].disk.next = P[from].disk.next;
     P[p].disk.stamp = P[from].disk.stamp; P[p].disk.version = P[from].disk.version;
     configurationChanged(p)
  :: else
  fi
}

#ifdef WITHOUT_INCARNATIONS
#define listens(p, q) true
#define hasSaved(q, p) true
#else
#define hasSaved(q, p) (P[q].disk.known[P[p].node] == own(p))
#define listens(p, q) (P[p].disk.known[P[q].node] == own(q) || numberOf(P[p].disk.known[P[q].node]) < numberOf(own(q)))
#endif
#define inSession(p, q) (P[p].node != P[q].node && listens(p, q) && listens(q, p))

inline install(p) {
  P[p].installed = self(p);
  P[p].barrier = (P[p].disk.length > P[p].inherited -> P[p].disk.length : P[p].inherited + 1)
}

/* Makes `set` the nodes that p knows to have synced so many entries. */
inline findSynced(p, entries) {
  set = (P[p].disk.length >= entries -> self(p) : 0);
  for (j : 0 .. NODES - 1) { set = set | (P[p].synced[j] >= entries -> bit(j) : 0) }
  skip
}

inline commitAsLeader(p) {
  n = 0;
  for (i : 1 .. P[p].disk.length) { findSynced(p, i); n = (quorum(p, set) -> i : n) }
  if
#ifdef WITHOUT_OWN_ENTRY
  :: n > 0 -> commit(p, n)
#else
  :: n > P[p].inherited -> commit(p, n)
#endif
  :: else
  fi
}

/* A follower's tally for its own node: how many entries the leader had while it had the follower's configuration. */
#define vouched(p) P[p].synced[P[p].node]
#ifdef WITHOUT_LEADERS_NOTICE
#define hasLeader(p, s) true
#else
#define hasLeader(p, s) (has(s, owner[P[p].disk.term]) || vouched(p) >= i)
#endif
#ifdef WITHOUT_APPENDS_CONFIGURATION
#define vouches(q, p) true
#else
#define vouches(q, p) (rank(q) == rank(p))
#endif
#ifdef WITHOUT_NOTICES_JOINT_QUORUM
#define noticesSuffice(p, s) (hasLeader(p, s) && (majority(s, P[p].disk.holders) || majority(s, P[p].disk.next)))
#elif defined(WITHOUT_NOTICES_QUORUM)
#define noticesSuffice(p, s) (hasLeader(p, s) && count(s) > 1)
#else
#define noticesSuffice(p, s) (hasLeader(p, s) && quorum(p, s))
#endif
#ifdef WITHOUT_NOTICES_OWN_ENTRY
#define isOfThisTerm(p, number) true
#else
#define isOfThisTerm(p, number) (termOf(P[p].disk.log[number - 1]) == P[p].disk.term)
#endif

/*
 * A follower commits what a quorum has synced, by the notices that it has. Entries may overtake the
 * configuration under which they were appended. So it needs the leader's notice of them, which can't,
 * or the leader's word with them that its configuration is still the follower's.
 */
inline commitAsFollower(p) {
  n = 0;
  for (i : 1 .. P[p].disk.length) { findSynced(p, i); n = (noticesSuffice(p, set) && isOfThisTerm(p, i) -> i : n) }
  if
  :: n > 0 ->
     commit(p, n);
     /* Notices that have done their work would only multiply the states. */
     for (j : 0 .. NODES - 1) { P[p].synced[j] = (P[p].synced[j] > n -> P[p].synced[j] : 0) }
  :: else
  fi;
  skip
}

/* Sets n to whether leader p may leave its configuration. */
inline findSettled(p) {
  findSynced(p, P[p].barrier);
#if defined(WITHOUT_SAVED_CONFIGURATION)
  n = quorum(p, set)
#elif defined(WITHOUT_BARRIER)
  n = quorum(p, P[p].installed)
#elif defined(WITHOUT_ONE_QUORUM)
  n = quorum(p, set) && quorum(p, P[p].installed)
#else
  n = quorum(p, set & P[p].installed)
#endif
}

/* The nodes whose disks p takes to be lost, and whether entries may have been on those alone. */
#define lost(p) (gone(p) | P[p].blanks | P[p].disk.blank << P[p].node)
#define mayHaveLostEntries(p, s) (majority(s, P[p].disk.holders) || \
  majority(s, P[p].disk.next) && has(s | ~voters(p), owner[P[p].disk.stamp]))

/*
 * A start has heard all of some holders, or so many that are not blank that one more old disk still
 * leaves a witness of every quorum. That is four of five, and never fewer than all of three.
 */
#ifdef WITHOUT_LEAVING_OUT_BLANKS
#define witnesses(p) (P[p].heard | self(p))
#else
#define witnesses(p) ((P[p].heard | self(p)) & ~lost(p))
#endif
#define hasHeardOf(p, s) (((s) & ~(P[p].heard | self(p) | gone(p))) == 0 || count((s) & witnesses(p)) >= count(s) / 2 + 2)
#ifdef WITHOUT_EACH_HALF
#define hasHeardHalves(p) (hasHeardOf(p, voters(p)) || count(witnesses(p)) >= 4)
#else
#define hasHeardHalves(p) (hasHeardOf(p, P[p].disk.holders) && hasHeardOf(p, P[p].disk.next))
#endif

/* An old disk may show a majority as gone that has long come back. Any of them would say so. */
#ifdef WITHOUT_HEARING_SOME
#define hasHeardEnough(p) hasHeardHalves(p)
#else
#define hasHeardEnough(p) (hasHeardHalves(p) && quorum(p, P[p].heard | self(p)))
#endif

/* Admission. Any node but a voter needs only a quorum. */
inline admitIfHeard(p) {
  set = lost(p);
#ifdef WITHOUT_HEARING_ENOUGH
  n = quorum(p, P[p].heard | self(p));
#else
  n = (isVoter(p) -> hasHeardEnough(p) : quorum(p, P[p].heard));
#endif
  n = n && (isVoter(p) && !P[p].asLearner || passesHomePoll(p));
#ifndef WITHOUT_STRANDING
  n = n && !(P[p].disk.blank && mayHaveLostEntries(p, set));
#endif
  if
  :: n ->
     P[p].role = FOLLOWER; P[p].heard = 0; P[p].relearnt = true; P[p].asLearner = false;
     P[p].blanks = 0;
     P[p].disk.blank = P[p].disk.blank && P[p].floor != 0;
#ifndef WITHOUT_SPENT_TERM
     P[p].spent = (owner[P[p].disk.term] == P[p].node)
#endif
  :: else
  fi
}

#ifdef WITHOUT_LOG_CHECK
#define backs(q, p) (admitted(q) && end(p) >= P[q].floor)
#else
#define backs(q, p) (admitted(q) && end(p) >= P[q].floor && end(p) >= end(q))
#endif
#define isCandidate(p) (P[p].role == FOLLOWER && owner[P[p].disk.term] == P[p].node && !P[p].spent)

/* Sets n to the number of entries that the two logs have in common. */
inline findMatch(follower, leader) {
  n = 0;
  do
  :: n < P[leader].disk.length && termOf(P[follower].disk.log[n]) == termOf(P[leader].disk.log[n]) -> n++
  :: else -> break
  od;
  skip
}

/* A tally that nothing will read would only multiply the states. */
#define mayChange(p) (changes < CHANGES || P[p].disk.next != 0)

/* Whether q's report names p's term and configuration. The session has checked its incarnation. */
#ifdef WITHOUT_NOTICES_TERM
#define namesTerm(q, p) true
#else
#define namesTerm(q, p) (P[q].disk.term == P[p].disk.term)
#endif
#ifdef WITHOUT_NOTICES_CONFIGURATION
#define isNotice(q, p) (admitted(q) && namesTerm(q, p))
#else
#define isNotice(q, p) (admitted(q) && namesTerm(q, p) && rank(q) == rank(p))
#endif

/* Sets n to how much q says that it has of its leader's log. Less than an entry of that term is of no use. */
inline findNoticed(q, p) {
#ifdef WITHOUT_NOTICES_OWN_ENTRY
  findMatch(q, p); n = (P[q].role == LEADER -> n : 0)
#else
  n = (P[q].disk.length > 0 && isOfThisTerm(q, P[q].disk.length) -> P[q].disk.length : 0)
#endif
}

inline takeReport(p, q) {
  if :: P[q].disk.term > P[p].disk.term -> fence(p, P[q].disk.term) :: else fi;
  if
  :: P[p].role == STARTING ->
     P[p].heard = P[p].heard | self(q);
#ifndef WITHOUT_FLOOR
     P[p].floor = (end(q) > P[p].floor && end(q) > end(p) -> end(q) : P[p].floor);
#endif
     admitIfHeard(p)
  :: isCandidate(p) && P[q].disk.term == P[p].disk.term && backs(q, p) ->
     P[p].heard = P[p].heard | self(q)
  :: P[p].role == LEADER && P[q].disk.term == P[p].disk.term ->
     findMatch(q, p);
     P[p].synced[P[q].node] = (admitted(q) -> n : 0);
     if :: changes < CHANGES && admitted(q) -> P[p].heard = P[p].heard | self(q) & ~voters(p) :: else fi;
     if :: mayChange(p) && !newer(p, q) -> P[p].installed = P[p].installed | self(q) :: else fi;
     commitAsLeader(p)
  :: P[p].role == FOLLOWER && !isCandidate(p) && has(COUNTING, P[p].node) && isNotice(q, p) ->
     findNoticed(q, p); P[p].synced[P[q].node] = n; commitAsFollower(p)
  :: else
  fi
}

/* A reply to a hello counts unless it comes from a process that is known to have been replaced. */
#define replyCounts(p, q) (numberOf(own(q)) >= numberOf(P[p].disk.known[P[q].node]))

/*
 * Before a voter claims, every other voter has answered a hello. That protects only against a process
 * that is replaced while it starts. Searches without restarts leave the wait out, and allow more.
 */
inline claimIfDiscovered(p) {
  if
  :: !takesPart(p) && isVoter(p) && mayClaim(p) &&
     (!RESTARTS || hasHeardEnough(p)) -> claim(p)
  :: else
  fi
}

#ifdef WITHOUT_CONFIRMED_SEAT
#define confirmsSeat(q, p) true
#else
#define confirmsSeat(q, p) has(voters(q), P[p].node)
#endif

/* A learner that had saved p's membership would know that it is a voter. It must hear from p first. */
#define missesSeat(q, p) (P[q].asLearner && has(voters(p), P[q].node) && newer(p, q))

/*
 * Process p hears from process q, which has first saved what p says of its own node. The message is
 * a report if both have opened the lane, and otherwise the reply to a hello.
 */
inline hear(p, q) {
  /* A gone mark never travels without the configuration, so q learns one only when it hears from p. */
  incoming = own(p);
  if :: markOf(incoming) != DECLARED_GONE -> learnIncarnation(q, P[p].node, incoming) :: else fi;
  incoming = own(q); learnIncarnation(p, P[q].node, incoming);
#if !defined(WITHOUT_PASSING_ON) && !defined(WITHOUT_INCARNATIONS)
  for (i : 0 .. NODES - 1) { incoming = P[q].disk.known[i]; learnIncarnation(p, i, incoming) }
#endif
  incoming = P[q].disk.known[P[p].node]; learnOwnIncarnation(p, incoming);
  n = isVoter(p);
#ifdef WITHOUT_NEWEST_CONFIGURATION
  if :: !isCandidate(p) -> learnConfiguration(p, q) :: else fi;
#else
  learnConfiguration(p, q);
#endif
#ifndef WITHOUT_NEW_CLAIM
  /* A learner that becomes a voter before it is admitted fences its claim, and starts again. */
  if
  :: P[p].asLearner && isVoter(p) ->
     P[p].disk.known[P[p].node] = marked(own(p), FENCED);
     P[p].role = RELEARNING; P[p].asLearner = false; P[p].heard = 0; P[p].floor = 0
  :: else
  fi;
#endif
  if
  :: RESTARTS && !takesPart(p) && isVoter(p) ->
#ifndef WITHOUT_CONFIRMED_SEAT
     P[p].heard = (n -> P[p].heard : 0);
#endif
     P[p].heard = P[p].heard | (replyCounts(p, q) && confirmsSeat(q, p) -> self(q) : 0)
  :: !takesPart(p) && n && !isVoter(p) -> P[p].heard = 0
  :: else
  fi;
  claimIfDiscovered(p);
  if :: !takesPart(p) && !isVoter(p) && !isReplaced(p) -> fenceEarlierProcess(p) :: else fi;
  if
  :: replyCounts(p, q) && P[p].role == STARTING && (P[p].disk.blank || NODES > 4) && takesPart(q) ->
     P[p].blanks = P[p].blanks & ~self(q) | P[q].disk.blank << P[q].node
  :: else
  fi;
  if
  :: P[p].role == RELEARNING && !isVoter(p) && replyCounts(p, q) && !supersedes(own(p), P[q].disk.known[P[p].node]) ->
     P[p].heard = P[p].heard | self(q);
     if
     :: quorum(p, P[p].heard) -> P[p].role = IDLE; P[p].heard = 0; P[p].relearnt = true
     :: else
     fi
  :: takesPart(p) && takesPart(q) && inSession(p, q) && hasSaved(q, p) && !missesSeat(q, p) -> takeReport(p, q)
  :: else
  fi;
  noteWhole(p)
}

/* Process p takes one more entry from leader q. */
inline takeEntry(p, q) {
  incoming = own(q); learnIncarnation(p, P[q].node, incoming);
  if :: P[q].disk.term > P[p].disk.term -> fence(p, P[q].disk.term) :: else fi;
  findMatch(p, q);
  if
  :: n < P[q].disk.length ->
     for (j : n .. ENTRIES - 1) { P[p].disk.log[j] = 0 }
     P[p].disk.log[n] = P[q].disk.log[n]; n++; P[p].disk.length = n
  :: else
  fi;
  P[p].floor = (end(p) >= P[p].floor -> 0 : P[p].floor);
  P[p].disk.blank = P[p].disk.blank && P[p].floor != 0;
  if :: has(COUNTING, P[p].node) && vouches(q, p) -> vouched(p) = n :: else fi;
  commitAsFollower(p);
  noteWhole(p)
}

inline copyDisk(to, from) {
  to.term = from.term; to.length = from.length; to.blank = from.blank;
  to.holders = from.holders; to.next = from.next;
  to.stamp = from.stamp; to.version = from.version;
  for (j : 0 .. ENTRIES - 1) { to.log[j] = from.log[j] }
  for (j : 0 .. NODES - 1) { to.known[j] = from.known[j] }
  skip
}

inline emptyDisk(copy) {
  copy.term = 0; copy.blank = true; copy.holders = 0; copy.next = 0; copy.stamp = 0; copy.version = 0;
  for (j : 0 .. NODES - 1) { copy.known[j] = 0 }
  dropLog(copy)
}

inline firstDisk(copy, m) {
  emptyDisk(copy); copy.term = 1; copy.blank = !has(FOUNDERS, m); copy.holders = FOUNDERS; copy.stamp = 1; copy.version = 1;
  for (j : 0 .. NODES - 1) { copy.known[j] = has(FOUNDERS, j) * FIRST_INCARNATION }
  skip
}

inline stop(p) {
  P[p].role = ABSENT; P[p].heard = 0; P[p].blanks = 0; P[p].floor = 0;
  P[p].spent = false; P[p].relearnt = false; P[p].asLearner = false; stopLeading(p)
}

inline start(p) {
  starts++; P[p].serial = starts;
#ifdef WITHOUT_SAVED_INCARNATIONS
  for (j : 0 .. NODES - 1) { P[p].disk.known[j] = (j == p -> own(p) : 0) }
#endif
  P[p].role = RELEARNING;
  if :: isVoter(p) -> claimIfDiscovered(p) :: else -> fenceEarlierProcess(p) fi;
#ifdef WITHOUT_RELEARNING
  findNewestConfiguration();
  if
  :: !isVoter(p) && !has(voters(newest), p) -> P[p].role = IDLE; P[p].relearnt = true; noteWhole(p)
  :: else
  fi
#endif
}

inline keepRunning(old, p) {
  copyDisk(P[old].disk, P[p].disk);
  P[old].node = p; P[old].serial = P[p].serial; P[old].role = P[p].role;
  P[old].heard = P[p].heard; P[old].blanks = P[p].blanks;
  P[old].floor = P[p].floor; P[old].spent = P[p].spent; P[old].relearnt = P[p].relearnt;
  P[old].asLearner = P[p].asLearner;
  P[old].inherited = P[p].inherited; P[old].barrier = P[p].barrier; P[old].installed = P[p].installed;
  for (j : 0 .. NODES - 1) { P[old].synced[j] = P[p].synced[j] }
  skip
}

inline loseDisk(p) {
  if :: has(REPLACED, losses) -> n = NODES + place(losses, REPLACED); keepRunning(n, p) :: else fi;
  stop(p);
  if
#if KEEPS_BACKUPS
  :: has(RESTORED, losses) ->
     n = place(losses, RESTORED); copyDisk(P[p].disk, backup[n]); emptyDisk(backup[n]); backupOf[n] = NOBODY
#else
  :: has(RESTORED, losses) -> firstDisk(P[p].disk, p)
#endif
  :: else -> emptyDisk(P[p].disk)
  fi;
#ifndef WITHOUT_BLANK_COPIES
  P[p].disk.blank = P[p].disk.blank || has(COPIED, losses);
#endif
  awaited = (losses + 1 < LOSSES && !OVERLAP -> EVERY_NODE : 0);
  if :: !has(GONE, losses) -> start(p) :: else fi;
  losses++;
  for (i : 0 .. NODES - 1) { noteWhole(i) }
  skip
}

#define absentBit(m) (m < NODES -> (P[m % NODES].role == ABSENT) << m : 0)
#define absent (absentBit(0) | absentBit(1) | absentBit(2) | absentBit(3) | absentBit(4))

#define HEAR(q) :: d_step { q < PROCESSES && alive(p) && alive(q % PROCESSES) && P[p].node != P[q % PROCESSES].node \
                            && !wouldStop(p, q % PROCESSES) -> \
                            hear(p, q % PROCESSES) }
#define ENTRY(q) :: d_step { q < PROCESSES && P[q % PROCESSES].role == LEADER && admitted(p) \
                             && inSession(p, q % PROCESSES) \
                             && P[q % PROCESSES].disk.term >= P[p].disk.term -> \
                             takeEntry(p, q % PROCESSES) }
#define FROM(q) HEAR(q) ENTRY(q)

/* A term gets its owner when it is first used. */
#define FENCE(t, m) :: d_step { t <= TERMS && m < NODES && admitted(p) && t > P[p].disk.term && has(voters(p), m) \
                                && (owner[t % (TERMS + 1)] == m || owner[t % (TERMS + 1)] == NOBODY) -> \
                                owner[t % (TERMS + 1)] = m; fence(p, t) }
#define FENCES(t) FENCE(t, 0) FENCE(t, 1) FENCE(t, 2) FENCE(t, 3) FENCE(t, 4)

/* A change begins. The leader may name any learner that has reported, whether it has caught up or not. */
#ifdef WITHOUT_LEAST_SIZE
#define keepsSize(s) true
#else
#define keepsSize(s) (count(s) >= 3)
#endif
#define CHANGE(s) :: d_step { changes < CHANGES && keepsSize(s) && P[p].role == LEADER && isVoter(p) \
                              && P[p].disk.next == 0 && P[p].disk.holders != s && (s & ~voters(p) & ~P[p].heard) == 0 -> \
                              findSettled(p); \
                              if \
                              :: n -> changes++; P[p].heard = 0; P[p].disk.next = s; P[p].disk.version++; install(p) \
                              :: else \
                              fi }

/* The operator's word is true, and comes before the absent node is removed. Who gets it must be whole again. */
#define isMember(m) (losses == LOSSES && has(GONE, LOSSES - 1) || OVERLAP || has(awaited, m))
#define MARK(m) :: d_step { has(absent & voters(p), m) && alive(p) && isVoter(p) && P[p].node != m && isMember(m) -> \
                            incoming = marked(P[p].disk.known[m % NODES], DECLARED_GONE); learnIncarnation(p, m % NODES, incoming); \
                            awaited = awaited | (awaited != 0 && p < NODES -> bit(p) : 0) }

#define BACK_UP(loss) :: d_step { has(RESTORED, loss) && losses <= loss && p < NODES && alive(p) && mayStrike(loss, p) \
                                  && backupOf[place(loss, RESTORED)] == NOBODY -> \
                                  n = place(loss, RESTORED); backupOf[n] = p; copyDisk(backup[n], P[p].disk) }
#if KEEPS_BACKUPS
#define hasBackup(p) (!has(RESTORED, losses) || backupOf[place(losses, RESTORED)] == p)
#else
#define hasBackup(p) true
#endif

proctype Node(byte p) {
  do
  FROM(0) FROM(1) FROM(2)
#if PROCESSES > 3
  FROM(3)
#endif
#if PROCESSES > 4
  FROM(4)
#endif
#if PROCESSES > 5
  FROM(5) FROM(6)
#endif
#if TERMS > 1
  FENCES(2)
#endif
#if TERMS > 2
  FENCES(3) FENCES(4)
#endif
#if CHANGES
  CHANGE(TARGET1)
#endif
#if CHANGES && TARGET2 != TARGET1
  CHANGE(TARGET2)
#endif
#if GONE
  MARK(0) MARK(1) MARK(2) MARK(3) MARK(4)
#endif
#if KEEPS_BACKUPS
  BACK_UP(0) BACK_UP(1) BACK_UP(2)
#endif

  /* It is invited to learn. */
  :: d_step { CHANGES && alive(p) && !takesPart(p) && !isVoter(p) && mayClaim(p) && P[p].disk.version > 0 &&
              has(TARGET1 | TARGET2, P[p].node) -> claim(p) }

  /* It leads. */
  :: d_step {
       isCandidate(p) && backs(p, p) && isVoter(p) && quorum(p, P[p].heard | self(p)) ->
       P[p].role = LEADER; P[p].spent = true; P[p].heard = 0; P[p].inherited = P[p].disk.length;
#if CHANGES && !defined(WITHOUT_STAMP)
       P[p].disk.stamp = P[p].disk.term;
#endif
       install(p)
     }

  /* It appends an entry. */
  :: d_step {
       P[p].role == LEADER && P[p].disk.length < ENTRIES ->
       P[p].disk.log[P[p].disk.length] = P[p].disk.term * 16 + P[p].serial; P[p].disk.length++
     }

  /* It finishes a change. */
  :: d_step {
       P[p].role == LEADER && P[p].disk.next != 0 ->
       findSettled(p);
       if
       :: n -> P[p].disk.holders = P[p].disk.next; P[p].disk.next = 0; P[p].disk.version++; install(p); noteWhole(p)
       :: else
       fi
     }

  :: d_step { p < NODES && alive(p) && restarts < RESTARTS && has(RESTARTING, p) -> restarts++; stop(p); start(p) }

  :: d_step {
       p < NODES && alive(p) && losses < LOSSES && mayStrike(losses, p) && awaited == 0 && hasBackup(p) ->
       loseDisk(p)
     }

#if GONE
  /* A mark may be all that a start was waiting for. */
  :: d_step { P[p].role == STARTING -> admitIfHeard(p); noteWhole(p) }

  /* An absent node comes back empty. */
  :: d_step { p < NODES && !alive(p) && (isMember(p) || RETURNS) -> start(p) }

  /* An absent node is removed, once it has no seat and every other node is whole. */
  :: d_step {
       p < NODES && !alive(p) && awaited == bit(p) ->
       findNewestConfiguration();
       n = !has(voters(newest), p);
       for (i : 0 .. NODES - 1) { n = n && (!alive(i) || isWhole(i)) }
#if RETURNS && !defined(WITHOUT_EMPTY_SEAT)
       /* No node is whole while it takes one that is leaving for a voter. Searches without RETURNS allow more. */
       for (i : 0 .. NODES - 1) { n = n && !(takesPart(i) && has(voters(i), p)) }
#endif
       awaited = (n -> 0 : awaited)
     }
#endif

#ifdef WITHOUT_FULL_SEATS
  /* An absent node that is marked no longer keeps the others from being whole. */
  :: d_step { p < NODES && alive(p) && awaited != 0 && (awaited & ~gone(p)) == 0 -> awaited = 0 }
#endif
  od
}

/* Sets n to whether p lacks an entry that was committed before that term. */
inline findLacking(p, before) {
  n = false;
  for (j : 0 .. ENTRIES - 1) {
    n = n || committed[j] != 0 && committedIn[j] < before && P[p].disk.log[j] != committed[j]
  }
  skip
}

/* A vote carries its sender's incarnations. So some replaced processes can vote only with those that still listen to them. */
#define hearsRevived(p, k) (!has(revived, k) || listens(p, (NODES + k) % PROCESSES))
#define votesWithRevived(p) ((p < NODES || has(revived << NODES, p)) && hearsRevived(p, 0) && hearsRevived(p, 1))

/*
 * Invariant 2: a leader has every entry that was committed in an earlier term. So has any process
 * that the others would elect now, which checks one more term than the search goes through.
 */
inline checkLeaders() {
  for (i : 0 .. PROCESSES - 1) {
    findLacking(i, P[i].disk.term);
    assert(!(P[i].role == LEADER && n));
    findLacking(i, TERMS + 1);
    if
    :: n && isVoter(i) && backs(i, i) ->
       for (revived : 0 .. bit(PROCESSES - NODES) - 1) {
         set = self(i);
         for (j : 0 .. PROCESSES - 1) {
           set = set | (backs(j, i) && inSession(i, j) && !newer(j, i) && votesWithRevived(j) -> self(j) : 0)
         }
         assert(!quorum(i, set))
       }
    :: else
    fi
  }
  skip
}

/* Node 0 has just been elected in term 1, every log is empty, and every node is whole. */
init {
  atomic {
    d_step {
      for (i : 0 .. TERMS) { owner[i] = NOBODY }
      for (i : 0 .. NODES - 1) {
        firstDisk(P[i].disk, i);
        P[i].node = i; P[i].role = (has(FOUNDERS, i) -> FOLLOWER : IDLE); P[i].relearnt = true
      }
      owner[1] = 0; P[0].role = LEADER; P[0].spent = true; install(0); skip
    }
    byte p;
    for (p : 0 .. PROCESSES - 1) { run Node(p) }
  }
  do
  :: d_step { checkLeaders() }
  od
}
