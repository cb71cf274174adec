/*
 * A joining node's lane whose other holders are removed, as step 22 of
 * docs/internals/lane-protocol.md describes it, for SPIN. model/run checks it, and then once with each
 * rule taken out (-DWITHOUT_...), which must break an invariant.
 *
 * The home and two others hold the lane. Those two are a quorum, and may go on committing for ever, even
 * after their removal. They give entries to any member that does not know of it. The members are the
 * home, and two that may have been invited as learners. An answer to a survey may be of any age.
 */

#ifndef ENTRIES /* at most 3 */
#define ENTRIES 2
#endif

#define MEMBERS 3
#define HOME 0
#define bit(n) (1 << (n))
#define has(s, n) ((s) >> (n) & 1)
#define max(a, b) ((a) > (b) -> (a) : (b))

/* The state of the two other holders in the layout. */
#define STAYING 0
#define LEAVING 1
#define REMOVED 2

typedef Node {
  unsigned log : 2; /* all of it is committed */
  unsigned reported : 2;
  bool knows; /* of the removal */
  bool hasSaved
}

Node N[MEMBERS];
byte committed, holders, answered, witness, inherited;
bool isProposed, isActive, isReseated, hasLeader;

#ifdef WITHOUT_SAVED_REMOVAL
#define answerCounts(n) N[n].knows
#else
#define answerCounts(n) N[n].hasSaved
#endif

#ifdef WITHOUT_EVERY_MEMBER
#define hasHeardEnough (has(answered, HOME) && answered != bit(HOME))
#else
#define hasHeardEnough (answered == bit(MEMBERS) - 1)
#endif

#ifdef WITHOUT_BEST_COPY
#define electedLog N[HOME].log
#else
#define electedLog max(N[HOME].log, N[witness].log)
#endif

#ifdef WITHOUT_NAMED_HOLDERS
#define hasObjection false
#else
#define hasObjection (holders != STAYING)
#endif

proctype Member(byte n) {
  do
  :: d_step { !N[n].knows && N[n].log < committed && !(isReseated && (n == HOME || n == witness)) -> N[n].log++ }
  :: d_step { holders == REMOVED -> N[n].knows = true }
  :: d_step { N[n].knows -> N[n].hasSaved = true }
  :: d_step { N[n].knows = N[n].hasSaved } /* a crash */
  :: d_step { !isReseated && answerCounts(n) -> answered = answered | bit(n); N[n].reported = N[n].log }

  /* Invariant 1: no member has committed an entry whose number the new holders use again. */
  :: d_step { hasLeader -> assert(N[n].log <= inherited) }
  od
}

proctype Cluster() {
  do
  :: d_step { committed < ENTRIES -> committed++ }
  :: d_step { holders < REMOVED && !isActive -> holders++ }

  /* The old holders have said that they vote. The proposal is judged at any later time. */
  :: d_step { holders == STAYING -> isProposed = true }

  /* Invariant 2: finals never begin to wait for a lane that has lost its quorum to removals. */
  :: d_step { isProposed && !isActive && !hasObjection -> isActive = true; assert(holders != REMOVED) }

  :: d_step {
       !isReseated && hasHeardEnough ->
       isReseated = true;
       witness = (N[2].reported > N[1].reported || !has(answered, 1) -> 2 : 1)
     }
  :: d_step { isReseated && !hasLeader -> hasLeader = true; inherited = electedLog }
  od
}

init {
  byte i;
  atomic {
    for (i : 0 .. MEMBERS - 1) { run Member(i) }
    run Cluster()
  }
}
