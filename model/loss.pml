/*
 * The record of an accepted loss, as docs/internals/accepted-loss.md describes it, for SPIN. model/run checks
 * it at small bounds, and then once with each rule taken out (-DWITHOUT_...), which must break an
 * invariant.
 *
 * One lane has lost most of its disks. Its entry w has one event, in window w, and every entry that
 * was committed has been read as a final. The NODES survivors each have any prefix of the entries
 * in a log, and any prefix in an owner's memory. After the record, a producer sends each lost event
 * again, within two horizons.
 *
 * A request that has been sent may arrive at any later time, any number of times, or never, and so
 * may its answer. Each ballot is an attempt of some coordinator, for some command. It may begin at
 * any time and stop for good after any step, so commands and coordinators die, and run side by side.
 */

#ifndef NODES /* at most 3 */
#define NODES 3
#endif
#ifndef ENTRIES /* committed before the loss; at most 2 */
#define ENTRIES 2
#endif
#ifndef BALLOTS /* at most 3 */
#define BALLOTS 2
#endif
#ifndef RESTARTS /* of a survivor's process, which empties its owner's memory */
#define RESTARTS 0
#endif
#ifndef LOSSES /* 1: a survivor's disk is lost too. It may come back empty */
#define LOSSES 0
#endif
#ifndef RETURNS /* 1: a named disk comes back, and commits an entry with any node that lets it */
#define RETURNS 0
#endif

#ifndef COLD /* 1: a cold store has any prefix of the entries, and any of the windows. An upload may end at any time */
#define COLD 0
#endif

#define bit(n) (1 << (n))
#define has(s, n) ((s) >> (n) & 1)
#define max(a, b) ((a) > (b) -> (a) : (b))
#define EVERY_NODE (bit(NODES) - 1)

/* A record is known by the ballot that made it. */
typedef Node {
  unsigned log : 2;
  unsigned promised : 2; /* the ballot for which it is frozen, or 0 */
  unsigned votedIn : 2;
  unsigned voted : 2;
  unsigned record : 2; /* the one that it has restarted into, or 0. The rest is lost at a restart */
  unsigned owned : 2;
  unsigned tokenFor : 2 /* the ballot that has this process's report */
}

#define FREEZING 1
#define READING_STORE 2
#define GATHERING 3
#define SAVING 4
#define IN_FORCE 5

typedef Attempt {
  unsigned step : 3;
  unsigned participants : 3;
  unsigned answered : 3;
  unsigned highestVote : 2;
  unsigned proposed : 2;
  unsigned bestOwner : 2;
  /* The record that it makes, unless it adopts one. */
  unsigned entries : 2; /* the events that the lane has kept, or salvaged */
  unsigned cold : 2; /* the stored windows that it has counted. Owners compute only later ones */
  unsigned finalUpTo : 2; /* later windows are incomplete, unless they are cold... */
  unsigned fence : 2 /* ...until two horizons after this one */
}

Node N[NODES];
Attempt A[BALLOTS + 1];
byte committed = ENTRIES;
byte restarts, lost;
byte coldEntries, coldWindows;
byte inForce, entriesAtLoss, windowsAtLoss; /* only the checks read these */

hidden byte w;

#ifdef WITHOUT_FREEZE
#define runs(n) (N[n].record == 0)
#else
#define runs(n) (N[n].record == 0 && N[n].promised == 0)
#endif

#ifdef WITHOUT_TOKEN
#define serves(n, b) (N[n].record == 0 && N[n].promised == b)
#else
#define serves(n, b) (N[n].record == 0 && N[n].tokenFor == b)
#endif

#ifdef WITHOUT_BALLOT_ORDER
#define mayPromise(n, b) (N[n].record == 0)
#define obeys(n, b) (N[n].record == 0)
#else
#define mayPromise(n, b) (N[n].record == 0 && N[n].promised <= b)
#define obeys(n, b) serves(n, b)
#endif

#ifdef WITHOUT_EPOCH
#define takesOldFeeds(n) (runs(n) || N[n].record != 0)
#else
#define takesOldFeeds(n) runs(n)
#endif

#ifdef WITHOUT_LABEL
#define isFinal(r, window) true
#else
#define isFinal(r, window) (window <= max(A[r].finalUpTo, A[r].cold) || window > A[r].fence)
#endif

/* The windows that are read from the store: at first, and once the owners have given up their own files. */
#ifdef WITHOUT_BEGINNING_BEHIND_STORE
#define coldAtFirst(r) 0
#else
#define coldAtFirst(r) A[r].cold
#endif
#ifdef WITHOUT_SUPERSEDING
#define coldLater(r) coldWindows
#else
#define coldLater(r) A[r].cold
#endif

/* Whether the window is final in which a resend of that event counts, if the event is missing. */
#ifdef WITHOUT_TWO_HORIZONS
#define resendIsFinal(r, window) true
#else
#define resendIsFinal(r, window) (A[r].finalUpTo >= A[r].fence || window > A[r].fence)
#endif

/*
 * A command may name any one node, even one that runs. But the guarantees assume that machines which
 * were given up have stopped, and a search with a further fault needs that: a named node that runs
 * could commit with the disk that returns, or have the only vote that is left.
 */
#define mayLeaveOut(s) (s <= EVERY_NODE && (s == 0 || (LOSSES || RETURNS -> s == lost : NODES == 3)))
#define BEGIN(s) :: d_step { A[b].step == 0 && mayLeaveOut(s) -> A[b].step = FREEZING; A[b].participants = EVERY_NODE & ~s }

inline promise(n, b) {
  N[n].tokenFor = (N[n].promised == b -> N[n].tokenFor : 0);
  N[n].promised = b
}

inline report(n, b) {
  promise(n, b);
  N[n].tokenFor = b;
  A[b].answered = A[b].answered | bit(n);
  A[b].entries = max(A[b].entries, N[n].log);
  if :: N[n].owned > A[b].finalUpTo -> A[b].finalUpTo = N[n].owned; A[b].bestOwner = n :: else fi;
  if
#if defined(WITHOUT_HIGHEST_VOTE)
  :: N[n].voted != 0 -> A[b].proposed = N[n].voted
#elif !defined(WITHOUT_ADOPTION)
  :: N[n].votedIn > A[b].highestVote -> A[b].highestVote = N[n].votedIn; A[b].proposed = N[n].voted
#endif
  :: else
  fi
}

#define awaits(b, n) (has(A[b].participants & ~A[b].answered, n))
#define ASK(n) \
  :: d_step { A[b].step == FREEZING && awaits(b, n) && mayPromise(n, b) -> report(n, b) } \
  :: d_step { A[b].step != 0 && mayPromise(n, b) -> promise(n, b) } \
  :: d_step { A[b].step >= SAVING && has(A[b].participants, n) && obeys(n, b) -> \
              N[n].votedIn = b; N[n].voted = A[b].proposed; A[b].answered = A[b].answered | bit(n) }

proctype Coordinator(byte b) {
  do
  BEGIN(0) BEGIN(1) BEGIN(2) BEGIN(4)
  ASK(0) ASK(1)
#if NODES > 2
  ASK(2)
#endif

  :: d_step {
       A[b].step == FREEZING && A[b].answered == A[b].participants ->
       A[b].answered = 0; A[b].highestVote = 0;
       if
       :: A[b].proposed != 0 -> A[b].step = SAVING; A[b].entries = 0; A[b].finalUpTo = 0; A[b].bestOwner = 0
       :: else -> A[b].step = (COLD -> READING_STORE : GATHERING); A[b].fence = committed; A[b].finalUpTo = max(A[b].finalUpTo, A[b].entries)
       fi
     }

  :: d_step {
       A[b].step == READING_STORE -> A[b].step = GATHERING;
#ifndef WITHOUT_COLD_ENTRIES
       A[b].entries = max(A[b].entries, coldEntries); A[b].finalUpTo = max(A[b].finalUpTo, coldEntries);
#endif
#ifndef WITHOUT_COLD_WINDOWS
       A[b].cold = coldWindows
#endif
     }

  :: d_step {
       A[b].step == GATHERING && (A[b].entries == A[b].finalUpTo || serves(A[b].bestOwner, b)) ->
#ifndef WITHOUT_SALVAGE
       A[b].entries = (A[b].entries == A[b].finalUpTo -> A[b].entries : max(A[b].entries, N[A[b].bestOwner].owned));
#endif
       A[b].step = SAVING; A[b].proposed = b; A[b].bestOwner = 0
     }

#ifdef WITHOUT_ALL_SAVING
  :: d_step { A[b].step == SAVING && A[b].answered != 0 -> A[b].step = IN_FORCE }
#else
  :: d_step { A[b].step == SAVING && A[b].answered == A[b].participants -> A[b].step = IN_FORCE }
#endif
  od
}

inline restart(n) {
  N[n].tokenFor = 0;
  N[n].owned = (N[n].record == 0 -> 0 : A[N[n].record].entries)
}

/* Invariant 1: all nodes that act on a record act on the same one. */
inline install(n, r) {
  assert(inForce == 0 || inForce == r);
  inForce = r;
  N[n].record = r; N[n].log = 0; N[n].promised = 0; N[n].votedIn = 0; N[n].voted = 0;
  restart(n)
}

#define LEARN(b) :: d_step { b <= BALLOTS && N[n].record == 0 && A[b % (BALLOTS + 1)].step == IN_FORCE -> \
                             install(n, A[b % (BALLOTS + 1)].proposed) }

proctype Survivor(byte n) {
  do
  LEARN(1) LEARN(2) LEARN(3)

  /* A relay still has the next entry, or its message is late. */
  :: d_step { takesOldFeeds(n) && N[n].owned < committed -> N[n].owned++ }

  :: d_step { committed < ENTRIES + RETURNS && inForce == 0 && runs(n) -> committed++; N[n].log = committed }

  :: d_step {
       restarts < RESTARTS -> restarts++; restart(n);
#ifdef WITHOUT_SAVED_FREEZE
       N[n].promised = 0
#endif
     }

  :: d_step {
       LOSSES && lost == 0 ->
       lost = bit(n);
       N[n].record = 0; N[n].log = 0; N[n].promised = 0; N[n].votedIn = 0; N[n].voted = 0;
       restart(n)
     }

  /*
   * Invariant 2: a window that is called final has its event, as it had before the loss.
   * Invariant 3: no event is in two final windows.
   * Invariant 4: every owner has the same events, so incomplete windows agree too.
   * Invariant 5: what the store had at the loss stays: its windows final, and its entries in the lane.
   * Invariant 6: no answer changes when an owner's file gives way to the store's.
   */
  :: d_step {
       N[n].record != 0 ->
       for (w : 1 .. committed) {
         assert(w <= max(N[n].owned, coldAtFirst(N[n].record)) || !isFinal(N[n].record, w));
         assert(w > windowsAtLoss || isFinal(N[n].record, w));
         assert(w <= N[n].owned || !resendIsFinal(N[n].record, w))
       }
       assert(N[n].owned == A[N[n].record].entries && N[n].owned >= entriesAtLoss);
       assert(max(N[n].owned, coldAtFirst(N[n].record)) == max(N[n].owned, coldLater(N[n].record)))
     }
  od
}

/* A lost node's last uploads may reach the store long after it has stopped. */
proctype Uploads() {
  do
  :: d_step { coldEntries < ENTRIES -> coldEntries++ }
  :: d_step { coldWindows < ENTRIES -> coldWindows++ }
  od
}

/* Node 0 is the lane's surviving holder. */
init {
  byte i;
  atomic {
    select (i : 0 .. ENTRIES);
    N[0].log = i;
#if COLD
    select (coldEntries : 0 .. ENTRIES);
    select (coldWindows : 0 .. ENTRIES);
    entriesAtLoss = coldEntries; windowsAtLoss = coldWindows;
    run Uploads();
#endif
    for (i : 0 .. NODES - 1) { run Survivor(i) }
    for (i : 1 .. BALLOTS) { run Coordinator(i) }
  }
}
