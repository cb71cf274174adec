"""Every fault by name, the clusters that they are tried on, and the promises for which only some faults give evidence."""
from collections import namedtuple

import clocks
import members
import processes
from faults import Faults

HOUR_MS = 3_600_000
WRONG = {"an hour ahead": {"jump_ms": HOUR_MS}, "an hour behind": {"jump_ms": -HOUR_MS}, "frozen": {"freeze": True},
         "at 1.5x": {"drift_ppm": 500_000}, "too wide": {"widen_ms": 400}}

# {name: (the function, its arguments)}
LINKS = {"break a link": (Faults.break_links, 1), "break two links": (Faults.break_links, 2)}
ABSENCES = {"restart beside a dead region": (Faults.long_absence, False), "restart beside a cut region": (Faults.long_absence, True)}
LOSSES = {
    "kill a node": (Faults.kill, Faults.one),
    "kill a region": (Faults.kill, Faults.region),
    "wipe a disk": (Faults.kill, Faults.one, Faults.wipe),
    "corrupt a log": (Faults.kill, Faults.one, Faults.corrupt),
    "corrupt finals": (Faults.kill, Faults.one, Faults.corrupt_finals),
    "pause a region": (Faults.pause, Faults.region),
    "pause a node for a horizon": (Faults.pause, Faults.one, True),
    "slow a node": (Faults.slow,),
}
CUTS = {"cut a node": (Faults.cut, Faults.one), "cut a region": (Faults.cut, Faults.region)}
LONG_CUT = {"cut a node for long": (Faults.cut_for_long,)}
FULL = {"fill a disk": (Faults.fill_disk,)}
STALLS = {"lose a lane's quorum": (Faults.lose_quorum,), "start all but one": (Faults.start_all_but_one,)}
UPSETS = {
    "roll a disk back": (Faults.roll_back,),
    "kill a node while it catches up": (Faults.flap,),
    "cut and pause at random": (Faults.churn,),
    "kill all and lose a disk": (Faults.kill_all,),
}
BAD_CLOCKS = {f"a {choose.__name__.replace('one', 'node')}'s clock {how}": (Faults.clock, choose, body)
              for how, body in WRONG.items() for choose in (Faults.one, Faults.region)}
DISKS = {"lose a lane's disks in turn": (Faults.lose_disks_in_turn,)}
ATTRITION = {"lose a region, then node after node": (Faults.lose_in_turn,)}
STOPS = {"stop a node": (processes.terminate, Faults.one), "stop a region": (processes.terminate, Faults.region)}
REPLACEMENTS = {"a replaced process wakes": (processes.replace, False), "a replaced process wakes behind a cut": (processes.replace, True)}
ADDS = {"add a node": (members.add, 1), "add two nodes": (members.add, 2)}
REMOVALS = {"remove a node": (members.remove, False), "remove a dead node": (members.remove, True)}
RACES = {
    "two operators remove too many": (members.remove_too_many,),
    "operators add and remove at once": (members.add_and_remove,),
    **{f"kill {'all' if everything else 'a node'} while one is {state}": (members.interrupt, state, everything)
       for state in ("joining", "leaving") for everything in (False, True)},
}
GONE = {"a machine is gone after a power cut": (members.gone,)}
LIES = {"as many clocks lie as may": (clocks.lie, 0)}
MORE_LIES = {"one clock more lies than may": (clocks.lie, 1)}
JUMPS = {"most clocks jump a year ahead": (clocks.jump_most, 1), "most clocks jump a year back": (clocks.jump_most, -1)}

Trial = namedtuple("Trial", "nodes settings faults")
TRIALS = {
    "failures": Trial(6, (), {**LINKS, **ABSENCES, **LOSSES, **CUTS, **LONG_CUT, **FULL, **STALLS, **UPSETS, **BAD_CLOCKS}),
    "machines": Trial(6, ("keep=90d", "clock_faults=2"), {**DISKS, **STOPS, **REPLACEMENTS, **LIES, **MORE_LIES, **JUMPS}),
    "members": Trial(6, (), {**ADDS, **REMOVALS, **RACES, **GONE}),
    "fleet": Trial(12, (), {**ATTRITION, **DISKS, **STOPS, **LIES}),
    "no-spare": Trial(3, ("keep=90d",), {**ABSENCES, **DISKS, **REPLACEMENTS, **JUMPS}),
}
FAULTS = {name: fault for trial in TRIALS.values() for name, fault in trial.faults.items()}
SHORT = ["pause a region", "cut a region", "a node's clock an hour ahead", "roll a disk back", "lose a lane's quorum",
         "kill all and lose a disk"]

# A promise is left out of a run that plans none of its faults. In any other run, no evidence is a failure.
NEEDS = {
    18: LOSSES | CUTS | LONG_CUT | BAD_CLOCKS | ABSENCES | ATTRITION | STOPS | REPLACEMENTS | REMOVALS | GONE | LIES | MORE_LIES | JUMPS,
    19: CUTS, 20: STALLS, 21: BAD_CLOCKS | JUMPS, 25: FULL, 28: LINKS, 29: ABSENCES, 61: LONG_CUT, 62: ATTRITION, 65: REPLACEMENTS,
    66: STOPS, 67: ADDS, 68: REMOVALS, 69: RACES, 70: GONE, 71: JUMPS, 73: LIES, 74: MORE_LIES, 75: DISKS,
}
