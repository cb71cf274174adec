/*
 * The lease, for SPIN: "The lease" in docs/internals/accepted-loss.md. model/run checks it, and then once
 * with each rule taken out (-DWITHOUT_...), which must break the invariant: after a loss that keeps the
 * identity, no node of the old epoch can confirm a stamp beyond the incomplete windows.
 *
 * Any members may be the survivors, and all others go on running. No step has to be taken, so every cut,
 * pause and lost message is among the runs. A promise is known everywhere at once, which is the worst
 * case. A stamp may be any time, so the clocks of the nodes that were given up may be wrong at will.
 * loss.pml has the ballots, and lane.pml the holders. LeaseQuorumsTest has the regions' weights.
 */

#ifndef NODES /* 4 to 6 */
#define NODES 4
#endif
#ifndef RESTARTS
#define RESTARTS 1
#endif
#ifndef EMPTIED /* how many machines get an empty folder, or a copy */
#define EMPTIED 0
#endif
#ifndef OLD_FOLDERS /* 1 if the folder of a machine that is emptied before the loss goes on running elsewhere */
#define OLD_FOLDERS 0
#endif
#define ALL ((1 << NODES) - 1)

/* Each side's layout, as bit masks. A member that is not active is joining or leaving. The search with
   WITHOUT_EITHER_HALF_OF_A_CHANGE takes out no rule, but the assumption that they differ by no more than that. */
#ifndef OLD_MEMBERS
#define OLD_MEMBERS ALL
#endif
#ifndef OLD_ACTIVE
#define OLD_ACTIVE OLD_MEMBERS
#endif
#ifndef NEW_MEMBERS
#define NEW_MEMBERS ALL
#endif
#ifndef NEW_ACTIVE
#define NEW_ACTIVE NEW_MEMBERS
#endif

#define END 2 /* the last time, of three */
#define SPAN 1
#ifdef WITHOUT_SHORT_LEASE
#define LENGTH 2
#else
#define LENGTH 1
#endif

#define bit(n) (1 << (n))
#define has(s, n) ((s) >> (n) & 1)
#define count(s) (has(s, 0) + has(s, 1) + has(s, 2) + has(s, 3) + has(s, 4) + has(s, 5))
#define holders(lane) (lane == 0 -> 7 : 7 << (NODES - 3))
#define hasQuorum(s, lane) (count((s) & holders(lane)) >= 2)

#ifdef WITHOUT_COUNTING_AGAINST
#define lead(s, members, active) (count((s) & active) - count(~(s) & active))
#else
#define lead(s, members, active) (count((s) & active) - count(~(s) & members))
#endif
#ifdef WITHOUT_STRICT_MAJORITY
#define givesLease(s) (lead(s, OLD_MEMBERS, OLD_ACTIVE) >= 0)
#else
#define givesLease(s) (lead(s, OLD_MEMBERS, OLD_ACTIVE) > 0)
#endif
#ifdef WITHOUT_HALF
#define isHalf(s) true
#else
#define isHalf(s) (lead(s, NEW_MEMBERS, NEW_ACTIVE) >= 0)
#endif
#ifdef WITHOUT_ONE_LANE
#define keepsALane(s) true
#else
#define keepsALane(s) (hasQuorum(s, 0) || hasQuorum(s, 1))
#endif

byte now, proven, fence, restarts, emptied;
byte promised[END + 1]; /* who has promised that time, or a later one */
byte committed[2];      /* when each lane's newest committed entry was written */
byte startedAt[NODES];
byte frozen, tokens, blank, unproven, oldFolders, survivors;
bool isInForce;
hidden byte i;

/* The lanes' protocol keeps a blank copy from voting. */
#define voters (ALL & ~frozen & ~blank | oldFolders)
#ifdef WITHOUT_FREEZE
#define promisers (ALL & ~unproven | oldFolders)
#else
#define promisers (ALL & ~frozen & ~unproven | oldFolders)
#endif
#ifdef WITHOUT_LEAVING_OUT_EMPTIED
#define counted survivors
#else
#define counted (survivors & ~blank)
#endif
#ifdef WITHOUT_EVERY_LANE
#define lanesPassed(t) (committed[0] >= t || committed[1] >= t)
#else
#define lanesPassed(t) (committed[0] >= t && committed[1] >= t)
#endif
#ifdef WITHOUT_FRESH_PROOF
#define isAdmitted(n) true
#else
#define isAdmitted(n) (proven > startedAt[n])
#endif
#ifdef WITHOUT_LEASE
#define latestStamp (END + LENGTH + SPAN)
#else
#define latestStamp (proven + LENGTH)
#endif

inline prove() {
  for (i : 1 .. END) {
    if
    :: i > proven && (givesLease(promised[i]) || lanesPassed(i)) -> proven = i
    :: else
    fi
  }
  promised[1] = (proven >= 1 -> 0 : promised[1]); promised[2] = (proven >= 2 -> 0 : promised[2])
}

proctype Node(byte n) {
  do
  :: d_step { has(promisers, n) && now > proven && !has(promised[now], n) ->
              promised[1] = promised[1] | bit(n); promised[now] = promised[now] | bit(n); prove() }
  :: d_step { has(unproven, n) && isAdmitted(n) -> unproven = unproven & ~bit(n); startedAt[n] = 0 }
  :: d_step { !isInForce && has(NEW_MEMBERS & ~survivors, n) ->
              survivors = survivors | bit(n); frozen = frozen | bit(n); tokens = tokens | bit(n) }
  :: d_step { restarts < RESTARTS -> restarts++; tokens = tokens & ~bit(n);
#ifdef WITHOUT_SAVED_FREEZE
              frozen = frozen & ~bit(n);
#endif
#ifdef WITHOUT_SAVED_MARK
              unproven = unproven & ~bit(n);
#endif
              startedAt[n] = (has(unproven, n) -> now : 0) }
  :: d_step { emptied < EMPTIED -> emptied++;
              oldFolders = oldFolders | (OLD_FOLDERS && !has(survivors | blank, n) -> bit(n) : 0);
#ifndef WITHOUT_ADMISSION
              unproven = unproven | bit(n); startedAt[n] = now;
#endif
              blank = blank | bit(n); frozen = frozen & ~bit(n); tokens = tokens & ~bit(n) }
  od
}

#define COMMIT(lane) \
  :: d_step { proven < now && committed[lane] < now && hasQuorum(voters, lane) -> committed[lane] = now; prove() } \
  :: d_step { isInForce && hasQuorum(voters, lane) -> assert(latestStamp <= fence + SPAN) }

/* A survivor that has restarted refuses to save the record. One that needs a new identity is left out. */
proctype World() {
  do
  :: d_step { now < END -> now++ }
  :: d_step { !isInForce && tokens == survivors && isHalf(counted) && keepsALane(counted) -> isInForce = true;
#ifndef WITHOUT_FENCE_AFTER_FREEZE
              fence = now
#endif
            }
  COMMIT(0) COMMIT(1)
  od
}

init {
  atomic {
    run World(); run Node(0); run Node(1); run Node(2); run Node(3);
#if NODES > 4
    run Node(4);
#endif
#if NODES > 5
    run Node(5)
#endif
  }
}
