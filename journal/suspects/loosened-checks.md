# Checks that had been loosened

Each of these failed once, and was then changed or run again. The strict case was tried on real processes, at 616c06b7 unless another commit is named.
All ran on three cores that other clusters shared. The trials had a light load, chosen beforehand, and their nodes only Java's first compiler.

| What was changed | The strict case | Verdict, and what the check does now |
|---|---|---|
| 103 no longer flipped a byte in the journal's last block | Eight such flips on three nodes, half of them with no other load. Six were gone within 10 s, and a power cut with one emptied disk followed each three. Two were followed by a power cut at once. Every final was right, and the audit passed | Held. Restored as clause 157 |
| 93's pause went from 20 to 30 s | After a pause of 20 s the owner gave the right finals, and counted no repeat | Held. The fault now has both pauses. Only the longer must lead to a snapshot, since the shorter lies on the limit |
| 82's event aged for 154 s, and not 120 | An event of 120 s was either named in the refusal or in the survivors' logs | Held. The fault now has both events |
| 102 damaged only a closed chunk | All holders' open chunks were flipped, cut and deleted, in a young cluster and after a restart. Each time the audit failed or had every event, and the finals stayed right | Held. Restored as clause 158 |
| 97 waits for a chunk that all three holders have begun | Not tried: it needs the full flood | By reading, it compares the names of all chunks that begin after the skip, and fails if there is none. The earlier wait could end before there was one |
| 9 allows finals to be 15 ms early while three of six clocks are that far ahead | With three clocks 15 ms ahead, none of 17,378 finals was early. That shows little, since on these cores the quickest came 203 ms after its window's end | It stays. That is one more than `clock_faults`, and all six intervals then hold the false time, so no node can tell it from the true one. With two such clocks, and at all other times, no final may be early |
| `hubs` failed 62 and 63 on four busy cores, and was run again | One run at 0b88003a, on 32 cores that other work kept busy | Held. It has not run with `--timed` |

## Tests of the engine

These had been changed with no reason given. The strict case ran at 7481fe0c.

| What was changed | The strict case | Verdict |
|---|---|---|
| `FoundingTest` overlaps polls on 300 seeds, and no longer 1,000 | All 1,000 passed, in 155 s | Held. It hid no fault |
| `OwnerPropertiesTest` has a fixed seed | Another seed, with ten times the tries, passed | Held |
| `IdleWorkTest` allows 450 lane messages a second, and no longer 400 | 420 | It fails. That is a cost, on which no promise rests, so the limit stays |
| `LongHorizonTest` allows half of the old windows in memory, and no longer a fifth | 313 and 639 of 1,500 | It fails, but the promise is the budget. The test now requires all that stay to be charged, and to fit |

## Failures on starved cores

While other work took every core, and three clusters shared these three, some clauses failed. None was loosened.

| Clause | What happened | Afterwards |
|---|---|---|
| 34, 40, 54, 108 | A batch on a cluster with no fault got `unavailable` or `unknown`. For 40 the receipt was not kept | Each held when it was run once more, at ccdb66c3 with two clusters on those cores. The likely cause is that a follower takes a lane after 400 ms of silence. That is not proved |
| 44 | `bench` had 11,634 events without a receipt after its drain, and none wrong, lost or doubled | Not run again |
| 140 | 2,016 comparisons held, but one view had 42 alerts, and it asks for over 50 | It held when it was run once more, at ccdb66c3 |
| 7, 14, 22 and 72 to 74, in two runs of `machines` | The check could not set the lying clocks to within 5 ms, and ended the trial. All that 7 and 72 printed is from those clocks, which it had not yet noted as liars. 14 compared streams that were cut off, and each was a beginning of the longest | No verdict on lying clocks. They need idle cores |

## The new clauses

Each was run on 8482ce9b and on 616c06b7.

| Clause | On 8482ce9b | On 616c06b7 |
|---|---|---|
| 145, a view is replaced under load | 85 keys had no alert | Held |
| 150, the store loses objects | A window gave 503 once the disks had been replaced | Held |
| 151, it garbles a write | Nothing was uploaded in 60 s | Held |
| 152, one node lacks it in a restore | Stored windows became incomplete, and empty | Held |
| 152, one node has the old store | It deleted 12 files | Held |
| 153, a full disk and restarts | No receipt after the first restart | The same at 616c06b7. It held at be0628e6, [after a further fix](../bugs/full-disk-takes-declined-entries-at-a-restart.md) |
| 154, a silent connection | No receipt once the third node had stopped | Held |
| 155, impossible keys | A node halted | Held |
| 156, wide requests | Two nodes ended | Held |
