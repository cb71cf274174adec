"""Every fault by name, the clusters that they are tried on, and the promises for which only some faults give evidence."""
from collections import namedtuple

import catching_up
import clocks
import detours
import disks
import files
import gone
import harms
import members
import polls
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

NO_SPARE = {f"restart with {disk} disk beside a {'cut' if by_cut else 'dead'} node": (Faults.absence_without_spare, by_cut, disk)
            for by_cut, disk in ((False, "its own"), (True, "an empty"), (False, "an old"))}
RESTORE = {"restore a stand-in's backup": (disks.restore_backup, ())}
RESTORE_GROWN = {"restore a backup after growth": (disks.restore_backup, ("virginia", "frankfurt"))}
UNREADABLE = {"no holder can read its logs": (disks.unreadable_logs, "lanes/*.log"), "no holder can read any file": (disks.unreadable_logs, "**/*")}
KEEP = {"one node has a short keep for a while": (disks.keep_on_one_node,)}
HEALTHY = {"a healthy node is called gone": (gone.healthy,)}
ONLY_COPIES = {"the only copies are called gone": (gone.only_copies,)}
HALF = {"half of the regions are gone": (gone.half_of_the_regions,)}
STALE = {"two nodes are gone while a third is cut off": (gone.beside_a_cut_node,)}
GONE_OF_THREE = {"one of three is gone after a power cut": (gone.one_of_three,)}
FORCED = {"accept the loss of two replaced disks": (gone.accept_loss, True)}
FORCED_EARLY = {"accept a loss before the new machines come": (gone.accept_loss, False)}
SNAPSHOT = {"repeat events after a snapshot": (catching_up.repeat_after_snapshot,)}
HOLD = {"restart under a hold": (catching_up.restart_under_a_hold,)}
UNAVAILABLE = {"a replay needs entries that only dead nodes have": (catching_up.wait_for_entries,)}
POLLS = {"idle polls": (polls.idle,)}
CHUNKS = {"a holder skips ahead": (files.same_chunks,)}
DAMAGE = {"damage closed files": (files.damage_closed_files,), "damage every copy of a chunk": (files.damage_every_copy,)}
LOST_TAILS = {"corrupt open chunks": (Faults.kill, Faults.one, files.corrupt_open_chunks), "delete a journal": (Faults.kill, Faults.one, files.delete_journal)}
MOVES = {"stand-ins give work back": (files.work_moves, False), "a new node takes work": (files.work_moves, True)}
AUDITED = {"audit damaged chunks": (files.audit_damaged_chunks,)}
READ_DETOUR = {"read across broken links": (detours.reads_go_round,)}
COPY_DETOUR = {"copy across broken links": (detours.copies_go_round,)}
JOURNALS = {"each journal rots in turn": (harms.rot_in_turn,), "each journal is deleted in turn": (harms.delete_journals_in_turn,)}
EMPTIED = {"empty a running node's folder": (harms.empty_while_running,)}
MISSING = {"delete closed files, and ask whether whole": (harms.whole_without_a_file,)}
WARMING = {"ask owners that warm up among resends": (harms.ask_warming_owners,)}

# A trial's faults are dealt out to as many clusters as it has `parts`, so that those can run side by side.
# `rate` and `flood` are in events a second. The longest trials come first.
Trial = namedtuple("Trial", "nodes settings faults parts rate flood", defaults=(1, 2000, 100_000))
LIGHT = {"rate": 500, "flood": 10_000}
TRIALS = {
    "failures": Trial(6, (), {**LINKS, **ABSENCES, **LOSSES, **CUTS, **LONG_CUT, **FULL, **STALLS, **UPSETS, **BAD_CLOCKS}, parts=3),
    "members": Trial(6, (), {**ADDS, **REMOVALS, **RACES, **GONE}, parts=3),
    "machines": Trial(6, ("keep=90d", "clock_faults=2"), {**DISKS, **STOPS, **REPLACEMENTS, **LIES, **MORE_LIES, **JUMPS, **SNAPSHOT, **HOLD}, parts=2),
    "fleet": Trial(12, ("replicas=3",), {**ATTRITION, **DISKS, **STOPS, **LIES}),
    "hubs": Trial(12, (), {**ATTRITION, **DISKS, **STOPS, **LIES}),
    "two-regions": Trial(12, ("survive=two-regions",), {**ATTRITION, **STOPS}),
    "no-spare": Trial(3, ("keep=90d",), {**NO_SPARE, **DISKS, **REPLACEMENTS, **JUMPS}, parts=2),
    "files": Trial(6, (), {**CHUNKS, **DAMAGE, **LOST_TAILS}, parts=3, rate=500),
    "moves": Trial(6, ("horizon=5s",), {**MOVES, **READ_DETOUR, **AUDITED, **COPY_DETOUR}, parts=2, **LIGHT),
    "gone": Trial(6, (), {**HEALTHY, **ONLY_COPIES, **FORCED, **HALF}, parts=2, **LIGHT),
    "stalls": Trial(3, (), {**GONE_OF_THREE, **FORCED, **FORCED_EARLY, **UNREADABLE, **POLLS}, **LIGHT),
    "harms": Trial(3, (), {**JOURNALS, **EMPTIED, **MISSING}, **LIGHT),
    "warming": Trial(6, (), WARMING, **LIGHT),
    "stale": Trial(9, ("partitions=9",), STALE, **LIGHT),
    "replay": Trial(9, ("partitions=9", "horizon=3s"), UNAVAILABLE, **LIGHT),
    "backup": Trial(6, (), RESTORE, **LIGHT),
    "growth": Trial(3, (), RESTORE_GROWN, **LIGHT),
    "keep": Trial(3, ("horizon=3s",), KEEP),
}
TOGETHER = [("replay", "keep"), ("backup", "growth")]  # short trials that share a part, and run one after the other
FAULTS = {name: fault for trial in TRIALS.values() for name, fault in trial.faults.items()}
SHORT = ["pause a region", "cut a region", "a node's clock an hour ahead", "roll a disk back", "lose a lane's quorum",
         "kill all and lose a disk"]

# A promise is left out of a run that plans none of its faults. In any other run, no evidence is a failure.
NEEDS = {
    18: LOSSES | CUTS | LONG_CUT | BAD_CLOCKS | ABSENCES | ATTRITION | STOPS | REPLACEMENTS | REMOVALS | GONE | LIES | MORE_LIES | JUMPS
    | NO_SPARE | RESTORE | RESTORE_GROWN | LOST_TAILS,
    19: CUTS, 20: STALLS, 21: BAD_CLOCKS | JUMPS, 25: FULL, 28: LINKS, 29: ABSENCES, 61: LONG_CUT, 62: ATTRITION, 65: REPLACEMENTS,
    66: STOPS, 67: ADDS, 68: REMOVALS, 69: RACES, 70: GONE | GONE_OF_THREE, 71: JUMPS, 73: LIES, 74: MORE_LIES, 75: DISKS,
    79: NO_SPARE, 80: RESTORE | RESTORE_GROWN, 81: HEALTHY, 82: ONLY_COPIES, 83: FORCED | FORCED_EARLY, 84: HALF, 85: UNREADABLE, 86: KEEP,
    87: POLLS, 88: STALLS | NO_SPARE | GONE | GONE_OF_THREE | FORCED | FORCED_EARLY, 92: STALE, 93: SNAPSHOT, 94: HOLD, 95: UNAVAILABLE,
    97: CHUNKS, 98: DAMAGE, 100: READ_DETOUR, 101: COPY_DETOUR, 102: AUDITED,
    103: JOURNALS, 104: EMPTIED, 105: MISSING, 106: WARMING,
}
