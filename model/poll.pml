/*
 * What a lane asks before it goes on after a restart, for SPIN: "Ask first" in step 21 of
 * docs/internals/lane-protocol.md, and the notices of docs/internals/accepted-loss.md. model/run checks it,
 * and then once with each rule taken out (-DWITHOUT_...), which must break an invariant.
 *
 * Nodes 0 to 2 hold a lane, and all their disks are out of date, though none looks like a copy. Either
 * two have been reverted while the third was cut off, or all have been given up, and some have been told so
 * (lease.pml has those that have not). lane.pml has the logs
 * and the elections: here any holder may be elected by any other. Every timeout may fire at any time,
 * but for those that the bounds rule out.
 *
 * With -DWITHOUT_WITNESS the bounds rule out nothing. That gives the runs that no design can notice.
 */

#define NODES 5
#define HOLDERS 3
#define STORE 6

#ifndef RESTARTS
#define RESTARTS 2
#endif
#ifndef ELECTIONS
#define ELECTIONS 3
#endif
#ifndef GIVEN_UP /* the nodes, as a bit mask, that the others have gone on without. If 0, the lane was reverted */
#define GIVEN_UP 0
#endif
#ifndef WITNESS /* 3, 4 or the STORE. It knows what the holders have missed, and is slow, but never away */
#define WITNESS 7
#endif
#ifndef TOLD /* the given-up nodes that have had a notice of the record before the search begins */
#define TOLD 0
#endif

#define bit(n) (1 << (n))
#define has(s, n) ((s) >> (n) & 1)

typedef Holder {
  unsigned term : 2;
  unsigned version : 3; /* of the configuration, which is ordered by term and then by this */
  unsigned doubt : 1;
  unsigned missed : 1; /* it has a notice of a record */
  unsigned leads : 1; /* the rest is lost at a restart */
  unsigned caughtUp : 1;
  unsigned spent : 1; /* it has not left the term that it found at its start */
  unsigned answered : 7;
  unsigned lacks : 1
}

Holder H[HOLDERS];
byte restarts, elections, versions;
hidden byte i;

#define notCaughtUp(n) (1 - H[n].caughtUp)
#ifdef WITHOUT_ASKING
#define mayHaveGoneBack false
#else
#define mayHaveGoneBack (notCaughtUp(0) + notCaughtUp(1) + notCaughtUp(2) >= 2)
#endif

/* Any node but the witness may count as away at any time. */
#ifdef WITHOUT_WITNESS
#define awaits(p, n) false
#else
#define awaits(p, n) (n == WITNESS && !has(H[p].answered, n))
#endif
#ifdef WITHOUT_STORE
#define hasHeardStore(p) true
#else
#define hasHeardStore(p) (!awaits(p, STORE))
#endif
#define hasHeardAll(p) (!awaits(p, 3) && !awaits(p, 4) && hasHeardStore(p))

#define works(p) (!H[p].missed)
#define hasRecord(n) (GIVEN_UP != 0 && n < NODES && !has(GIVEN_UP, n))
#define tellsOfRecord(n) (hasRecord(n) || n < HOLDERS && H[n % HOLDERS].missed)

inline endPoll(p) {
  H[p].answered = bit(p)
}

inline restart(p) {
  H[p].leads = false; H[p].caughtUp = false; H[p].spent = true;
  H[p].lacks = false; endPoll(p);
#ifdef WITHOUT_SAVED_NOTICE
  H[p].missed = false
#endif
}

inline follow(q, p) {
  H[q].term = H[p].term; H[q].version = H[p].version; H[q].doubt = H[p].doubt;
  H[q].leads = false; H[q].caughtUp = true; H[q].spent = false; endPoll(q)
}

#define asks(p) (mayHaveGoneBack || H[p].leads && H[p].doubt)
#define ASK(n) \
  :: d_step { works(p) && asks(p) && (n != STORE || n == WITNESS) && !has(H[p].answered, n) -> \
              if \
              :: tellsOfRecord(n) -> H[p].missed = true \
              :: else -> H[p].answered = H[p].answered | bit(n); \
                         H[p].lacks = H[p].lacks || n == WITNESS && GIVEN_UP == 0 \
              fi }

#define newest(p, q) (H[q].version > H[p].version -> q : p)
#ifdef WITHOUT_INHERITED_DOUBT
#define inheritsDoubt(p, q) false
#else
#define inheritsDoubt(p, q) H[newest(p, q)].doubt
#endif
#ifdef WITHOUT_DOUBT
#define hasOwnDoubt(p) false
#else
#define hasOwnDoubt(p) (mayHaveGoneBack && !hasHeardAll(p))
#endif
#ifdef WITHOUT_NEW_TERM
#define refusesTerm(q, p) false
#else
#define refusesTerm(q, p) (H[q].spent && H[q].term == H[p].term && mayHaveGoneBack)
#endif

/* Invariant 1: a lane that was given up confirms no event. Invariant 2: one that has gone back moves no frontier. */
#define WITH(q) \
  :: d_step { q != p && works(p) && works(q) && elections < ELECTIONS && !H[p].lacks && \
              (!mayHaveGoneBack || hasHeardStore(p)) -> \
              H[p].doubt = inheritsDoubt(p, q) || hasOwnDoubt(p); \
              elections++; versions++; H[p].term = elections; H[p].version = versions; \
              H[p].leads = true; H[p].caughtUp = true; H[p].spent = false; follow(q, p) } \
  :: d_step { q != p && works(p) && works(q) && H[p].leads && H[q].term <= H[p].term && !refusesTerm(q, p) -> \
              follow(q, p); assert(GIVEN_UP == 0); assert(H[p].doubt) }

proctype Node(byte p) {
  do
  ASK(0) ASK(1) ASK(2) ASK(3) ASK(4) ASK(STORE)
  WITH(0) WITH(1) WITH(2)
  :: d_step { H[p].leads && H[p].doubt && hasHeardAll(p) && !H[p].lacks -> H[p].doubt = false; versions++; H[p].version = versions }
  :: d_step { restarts < RESTARTS -> restarts++; restart(p) }
  od
}

/* In a lane that was reverted, node 2 has slept through it all, and still takes itself for the leader. */
init {
  atomic {
    d_step {
      for (i : 0 .. HOLDERS - 1) { restart(i); H[i].missed = has(TOLD, i) }
      H[2].leads = GIVEN_UP == 0; H[2].caughtUp = GIVEN_UP == 0; H[2].spent = GIVEN_UP != 0
    }
    run Node(0); run Node(1); run Node(2)
  }
}
