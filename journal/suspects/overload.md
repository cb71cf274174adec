# Suspects: overload, and many nodes that return

All runs are simulated, with every answer checked. None of these was tried on real processes.

| Suspect | Attempt | Outcome |
|---|---|---|
| Many nodes that return at once stall finals | `simulate --calm --clocks everyday --nodes 48 --load 5000 --fault ATTRITION --for 25 --seeds 6`: twelve nodes return at once | Held on that seed. The slowest totals took 228 ms after the return, and nothing was refused as `overloaded`. With twenty real ones, `attrition.json` passed at 8482ce9b and 0b88003a, [once each](../fixes-since-0.2.0.md#speed) |
| A hub with slow disks passes its test only on one seed | The case of `ImpairedHubTest` on seeds 1 to 12 | The test's bound held on all: from 10 s after the onset, the median was at most 78 ms above calm. On six seeds single windows were still over 100 ms later than in calm. The slowest took 1,137 ms |
| Losing two regions takes over a second | `simulate --calm --clocks everyday --nodes 12 --set survive=two-regions --fault TWO_REGIONS --for 8 --seeds 1..6`, which cuts them off and charges for no work | Held: 765 ms at most. Killed hubs under load were not tried |
| `maintenance.json` sheds events | Not tried | |
