# The check of 0.4.0 from outside

Do the promises hold for clients of real processes that fail, also in what this release added? The checker was written from the brief and the documents, by a model that had written none of the engine.
It records what clients send and get, and judges that by brute force. It is [the second check](promise-check.md#the-check-of-020), which is not in this repository, taught six new subjects.

**On 9c09d5ab, in 317,325 calls under 537 faults, no saved event was lost outside an accepted loss, none counted twice, and no final was wrong.** An earlier commit broke one promise, which is fixed.

## The list of promises

Read against the documents, [the list](../check/PROMISES.md) lacked 18 rows: the lease (P385 to P387), the codes and plans of `recover` (P390, P391, P393), most of gateways (P343 to P346), expressions and `EXISTS` (P400, P401), and P380 to P383, P394 and P395.
It was wrong about encodings and formats of times (P153), boolean fields (P205), older clients (P148) and the audit's exit codes (P88). Three numbers were given twice, and the second of each is now P392, P402 and P403.

## The runs on 9c09d5ab

Each ran once, with seed 5, three at a time on five cores of a crowded machine. Every node has its own ext4 image, so a power cut loses what was not synced. A stream counts as one call at most.

| Scenario | Nodes | Calls | Faults | Copies saved | Final totals judged | Verdict |
|---|---|---|---|---|---|---|
| `gateways`: gateways fail alone, and then nodes too | 3, and 6 gateways | 35,515 | 79 | 28,732 | 79,566 | Kept, after [a mistake of the checker](#alarms-that-were-the-checkers-fault) |
| `gateways_tls`: both fail at once | 4, and 5 gateways | 24,642 | 66 | 25,420 | 59,759 | Kept |
| `leases5`: one or two nodes are cut off, or one dies | 5 | 39,815 | 4 | 36,431 | 95,981 | Kept |
| `recover3`: `moved`, `backup` twice, `reverted` from block snapshots, `lost` | 3 | 17,814 | 36 | 26,263 | 4,844 | Kept |
| `recover5`: `backup`, and `lost` three times, once for nodes that still run | 5 | 19,009 | 21 | 45,267 | 4,564 | Kept |
| `cold_restore`: three restores in a row, from a mock of S3 that fails | 3 | 22,801 | 47 | 35,653 | 9,700 | Kept |
| `cold_only`: eight minutes, so that files leave the disks | 3 | 29,238 | 13 | 73,467 | 27,687 | Kept |
| `kafka`: one broker, two intakes and the source fail, beside nodes | 3 | 12,369 | 42 | 32,557 | 9,701 | Kept |
| `turnover`: members change during faults | 3 | 39,425 | 25 | 41,915 | 88,092 | Kept |
| `hubs_short`: five holders | 10 | 34,560 | 96 | 23,386 | 78,321 | Kept |
| `keep_cold`: `keep` deletes | 4 | 42,137 | 108 | 27,070 | 44,220 | Kept where judged |

In `keep_cold` the logs that tell an unknown copy's fate were gone, so its views and 10,600 pairs of key and window have no verdict.

| Subject | What was judged | Evidence |
|---|---|---|
| Gateways, P340, P341, P343, P345 | Stamps hold a moment of their call, also with wrong clocks. A delayed batch is stamped again, and counted. SIGTERM, 421, and finals while only gateways fail | 87 faults, 36,199 saved copies, 8,099 reads. 1,200 of 1,200 delayed events were stamped again. At most 1.24 s between two finals |
| Expressions and `EXISTS`, P400, P401 | Values, bounds, grades and whole streams of alerts, of two fixed views | 6,710 and 10,226 results |
| Views of single events, P402 | `WHERE`, `NOT EXISTS` and `OVER`, with a rule that changes every 5 to 20 s | 48,594 alerts |
| Fresh reads, P296 | A card's amounts are powers of two, so a sum says exactly which payments it has | 6,340 results |
| Raised keys, P403 | Pages from different nodes | 682 lists |
| The lease, P385, P386 | The smaller side stops saving, and the larger goes on | 107 and 273 probes. 43 of the first were in lanes that had a majority |
| `recover`, P125, P127, P136, P221, P390 to P393 | A final window lacks no saved event, and `incomplete` stays near the loss. Codes, identities and the parent's objects | 12 plans. Two followed a run that was killed within 3 s, and a power cut. 5,672 saved events were given up, none of a final window |
| Kafka, P101, P102, P159 | Each record counts once or has one letter, and no punctual one has a letter. The source gives each final once | 15,882 records: 15,136 counted, 471 letters, 275 aborted. 1,668 finals |
| The cold store, P188 to P192 | Reads are right or 503 while it hangs, fails or garbles. Finals go on, and no object is overwritten | 15 outages, 44,237 reads of it, 3,849 changes |

**The new checks can fail.** 72 records were forged, one lie in each, and all were caught: 8 for gateways, 25 for the SQL, 4 for leases, 11 for Kafka, and 24 for losses and the store.

## What it found

- **[Two nodes of five that were cut off gave zeros](bugs/two-of-five-give-stale-zeros.md)** in place of 503, on b66c6204. No check raised it: it showed in the record of the lease's probes, and is now a check. The first fix was too narrow, as that page says.
- **A node that is cut off takes 4.5 s to refuse a fresh read,** where `/v1/totals` takes 0.3 s. The manual said about a second, and now gives this time.
- **A gateway that has no node refuses even a malformed event as `clock-untrusted`,** if that was the node's reason. The manual now says so.

## Alarms that were the checker's fault

Each was traced in its record. The records of the first four were judged again by the mended checker, and not made again.

| Commit | Alarm | Cause |
|---|---|---|
| b66c6204 | A malformed event was not refused as such | A gateway without a node says `unknown` or the node's reason. None was saved |
| b66c6204 | Thousands of alerts had the wrong version | The checker took `first_window_end` for the start of a version that changes only the rule. It now looks for one edge within the statement's call |
| b66c6204 | Fresh reads had a payment that was never sent | The checker's own retry had sent it, and the record has its receipt |
| 9c09d5ab | A stream that had ended gave 503, not 204, twice | Both went through a gateway whose link was shut. A `problem` event is promised only with `Accept: text/event-stream`, and a gateway gives one then |
| 2348d043 | The checker crashed in `cold_restore` | Two of its backups had one name. That record had no other finding |

The old checker had a fault that hid things: it never saw a clock's repair, so it excused that node's stamps until its next kill. It sees that now.

Before the last run there were 8 runs on b66c6204, 11 on 2348d043 and 2 on 8d16861d, with no other finding.

## Promises with no verdict here

- **Every time.** With overlapping faults, finals stood still for up to 52 s, and only their return was judged. So P344, and the times in P54, P59, P186 and P276, have none.
- **P387, in part.** Nodes that were given up confirmed 544 copies after their cut, and no final window lacks one. But their lease of 8 s had ended before the loss was recorded. `LeaseTest` has the harder case.
- **Scale and overload:** more than ten nodes, or more than some thousand events a second. P9, P10, P58, P171 to P174, P217, P241, P346 and P380.
- **Kafka** with several brokers, typed records, the sink on a worker, alerts as a source, or an accepted loss.
- **The store:** Amazon's, roles, lost objects, `identities --end`, a rehearsal beside a live parent, and `import`. P193, P222, P256, P394 and P395.
- **SQL** beyond the fixed views: times, offsets, booleans and limits. Views after an accepted loss, and the new SQL under `keep`.
- **Security and clients' limits, files, upgrades, packages, webhooks and Python,** and P382 and P383. The list names their own tests.
- **All that the list marks with "Nothing".**
