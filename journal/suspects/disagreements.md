# Where the documents disagreed

`check/ALL-PROMISES.md`, as of 1151e705, lists 19 places where a document of b356b388 was weaker than the brief, or than another document.
Each was read again against the documents and the code of 95de744a. Plain numbers are those of [check/PROMISES.md](../../check/PROMISES.md), and "outside" is the check with real power cuts. [The check's page](../promise-check.md) says how they fared.

The stronger promise is still not kept in W5 and W6. Each has an expected failure, and a line under the README's known issues.

| | What was suspected | Verdict, and what stands | Evidence |
|---|---|---|---|
| W1 | An event with no time of its own can count twice | Already fixed. The brief stands: such an event is refused (P107). OpenAPI now says why a retry is safe | [resend-without-sent-counts-twice](../bugs/resend-without-sent-counts-twice.md); 8, 30, 109 |
| W2 | A program that repeats a call of our clients gets a new `sent`, and counts twice | Already fixed as far as it can be. "Never twice" stands for an event, which includes its `sent` (P108). A program that drops `sent` and repeats an id after two horizons makes a new event, since owners can't remember every id for ever | [unknown-hides-its-sent](../bugs/unknown-hides-its-sent.md); 121, 45, 107 |
| W3 | An old event with no time is stamped on arrival, and so is never late | Already fixed. The brief stands: every event has a time, and one over a horizon ago is refused. The brief's retention horizon is `horizon`, and `keep` only deletes | as W1; 31 |
| W4 | An own stamp inside the horizon can be refused | Dismissed. The brief asks for an explicit error, and `frontier-passed` is one. A final window can't take another event, so accepting the whole horizon means waiting for it. `grace` does that, and so does a hold, [unless its node falls silent for a moment](../promise-check.md#what-failed) | 31, 33, 37 |
| W5 | Two disks that are rolled back together, or three that are emptied, lose events silently | Mostly fixed: the lane stops (P115, P116). **Open** where no node or disk has any trace of the lost events, which is beyond assumption 1 | [two-rolled-back-drops-new-events](../bugs/two-rolled-back-drops-new-events.md), with its expected failure; 110, 111 |
| W6 | Assumption 1 allows one damaged disk, but two guides promise that damage on all holders is mended | The guides stand (P14, P65), on top of the assumption. Mostly fixed: finals now also wait for an entry of the last write before a power cut, if it is damaged on all that have it. **Open** if it is damaged on one disk, and the only other that had it is restored from a backup | [rot-in-last-write-loses-event](../bugs/rot-in-last-write-loses-event.md); [rot-and-backup-lose-event](../bugs/rot-and-backup-lose-event.md), with its expected failure; 85, 98, 103 |
| W7 | Moving `*.damaged` files away accepts a loss without `--accept-loss` naming it | Mostly fixed. guarantees.md stands: the lane has then gone back, and waits for `--accept-loss`. What is left needs damage on every holder, no node that remembers the entries, and an operator who removes the last copies. That is W5's open case | `UnreadableLogsTest.anOperatorAcceptsTheLossOfTheLogsEndsByTakingAwayWhatWasSetAside` |
| W8 | OpenAPI says that equal digests mean equal lists, and the contract excepts ids that were chosen to collide | Dismissed. The contract stands, and OpenAPI now agrees. A digest is a sum of 64-bit hashes (`Join`), so collisions can be made, and the contract excepts just that. It gives no wrong answer: no count, list, total or test for a repeat is taken from this digest. It is only shown, and compared by the checks that raise an alarm. Owners' lists are equal because their events are (P3), and the audit compares those field by field. So a collision could only hide another bug from an alarm | By reading every use of `PairCounts.digest`; 10, 11, 24 |
| W9 | Finals stall in cases that "one node away" seems to cover | Dismissed. P52 stands. Each case has two nodes away, or all stopped, and the brief allows a delay. A node that starts can't know whether its disk is old, so going on would risk P2. A hold needs a right of its own, and lasts at most a horizon | 18, 20, 38, 49, 51, 79 |
| W10 | Wrong clocks can close windows early | Dismissed. P9 stands, and speaks of one clock (P117). An error smaller than a round trip can't be told from delay, nor most clocks' jump from the truth. Finals agree in all of those cases | 21, 73, 74, 125, 126 |
| W11 | A 404 is promised flatly, but an unseen clock error or a missing `sent` can make it miss an event | The second is fixed: a 404 says how far back it looked (P110). So is the first: an owner took "since the call began" from clocks, and now asks every lane | [wrong-clocks-deny-saved-event](../bugs/wrong-clocks-deny-saved-event.md); 60, 107 |
| W12 | A window gives 410 "as soon as" `keep` has passed, but also later | Dismissed. P16 and P17 stand: never early, and never zeros. `keep` passes in running time (`Retention`), and archives.md now says so. A window that is read again has its right values | 46, 86, 114 |
| W13 | Sums wrap at 64 bits | Already fixed. "To the cent" stands (P109) | [sum-overflows-silently](../bugs/sum-overflows-silently.md); 124 |
| W14 | A replaced process is never heard again, unless it hung while it was starting | Dismissed. P18 stands for every process that has been admitted. One that hung before its first message can't be told from a new start on an old disk, which must be let in. So the later to hear from the holders is the replacement, and the contract now says so too | 65; `ReplacedProcessTest` |
| W15 | Two documents leave "has learnt who holds every lane" out of `whole` | The stronger stands. OpenAPI, history.md and operations.md now have it | 75, 80 |
| W16 | An empty node "catches up before it votes", but also "votes at once" | Both hold: it catches up with the present first (P63), and only `whole` makes the next disk safe to lose (P64). deployment.md and history.md now say that | 51, 75, 93 |
| W17 | SIGTERM takes at most six seconds, or five | Both stand. The steps end within 5 s (`GracefulShutdown.LIMIT_MICROS`), which 66 requires. A node whose loop is stuck is ended a second later, so six is what holds "whatever happens" | 66; outside `terms`: at most 4.4 s with hung, failing and full disks |
| W18 | The audit leaves out the last 15 s and the first two horizons, and calls torn finals damage | P7 stands. Every stored final is compared, and the last 15 s are excused only for not being stored yet. Logs outlive their windows by two horizons (`Retention`), so the windows that are left out are those that `keep` has passed. On folders as a power cut left them, the audit could exit with 1 though nothing was lost, against P88. That is fixed | [audit-fails-after-power-cut](../bugs/audit-fails-after-power-cut.md); 24, 42; outside `audits_keep` |
| W19 | A cluster of one node acknowledges on one disk | Dismissed. P1 and P12 stand there too: the receipt follows the sync. Only P13 needs a second disk. Such a cluster is for development, and can't grow into one that promises more | 76, 89 |
