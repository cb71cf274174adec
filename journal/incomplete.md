# What readers are told after an accepted loss

## The problem

An answer could be `final` or 503, and after an accepted loss neither was true. So owners tried to work out, for each window and key, whether a lost event could have mattered.
That took three kinds of lost time (withheld, unpaired, doubtful), carried in every feed and snapshot, a check on the way of every event, and a replay of the lanes when an owner suspected its own memory.

It still went wrong in both directions, as four known issues showed:

- A key with one surviving event was called final without its lost ones, and so was a listing that lacked whole keys ([bug](bugs/last-finals-change-after-loss.md)).
- Owners gave different finals for a resend ([bug](bugs/resend-after-whole-lane-loss-withholds-two-horizons.md)).
- Totals that were known gave 503 for good, with the advice to ask again soon ([bug](bugs/loss-withholds-windows-before-it.md)).
- Whether a window was lost depended on the order in which copies arrived ([bug](bugs/window-called-lost-is-passed-later.md)).

Every stream ended at the loss, and every later audit failed.

## The choice

Owners compute all windows alike, from what the lanes have. [A third status](../docs/reference/guarantees.md#incomplete-results) is put on the answers as they leave, by `owner.IncompleteFilter`, from one value.
The change took 655 lines out of `owner` and `route`, and put 317 in. The designs below that lost were judged on paper, and not built.

The price is precision. All keys are incomplete for the whole stretch and two horizons more, even if nothing was really lost.

### The Java API

A program from before the status tests `stage() == FINAL`, or `stage() != PROVISIONAL` for totals, or switches over `Stage`, or asks until the answer is final. Its listener takes a window without a block for an empty one.

| Option | What such a program does |
|---|---|
| A flag beside `FINAL` | Takes the result for final |
| New constants in `Stage` | Takes the totals for final, by `!= PROVISIONAL`. A switch no longer compiles |
| An answer that wraps the usual one | Is safe, but the result inside says `FINAL` once it is passed on |
| **`stage` counts only what is final, and a second stage, `settled`, what gets no more events** | Sees a provisional result |

The last alone would let a program wait for ever. So the calls that wait fail with an exception, as they did at a 503. For the same reason a subscription passes through only with `withIncomplete()`.
Default methods that do nothing would have been shorter, but an older listener would then be told that the windows are complete, and have seen no results there.
That is why `Answer.Lost` is still there. A program that loops on the raw `ask` until it sees `FINAL` does go on for ever, as it did at a withheld window.

### Windows without results

A stream has nothing to label there. An empty block for each window would cost 86,400 blocks for each partition and lost day. Instead an answer ends where the status changes, and carries one span.

### Lanes that have lost their past

If all holders of a lane are lost, the archives usually still have every final. Calling those incomplete would give up months for nothing. So they stay final, but must never be computed again.

The first plan was to let feeds go on reporting lost entries as they report entries that `keep` has removed, and to ignore that for incomplete windows. But a relay passes on only the highest such time of its lanes.
A loss would then hide a removal in another lane, and the owner would compute a final without those events. So feeds now step over lost entries without telling the owner, which knows of the loss anyway (`AcceptedLosses`).

### What we got wrong

- The margin for pairs before the loss was at first that for all neighbours, about a second. The simulator's bound for what may be incomplete objected in 2 of 150 seeds. A lost signal reaches back only `within + max_uncertainty / 2`.
- The wide margin had hidden a fault. A look-up in the last window before the incomplete ones counted its pairs from what the shard had been fed, and so without signals that only the archive had.
  `LostEntriesInFeedsTest` showed a final count of 0 for 1.
- Blocks were labelled, but the results that a cursor made from them read as provisional. One test that puts every kind of query to the same windows found that.

## The audit

It compares no incomplete part, since an owner may have stored the window with events that the logs have lost since. Owners leave those windows out of their digests for the same reason.
So a fault in the computing of only those windows would go unnoticed in production. The simulator and `check/` hold them to the events that survived.
In one run on three real processes, of which two lost their disks under load, all owners gave the audit's `--results` for each of the 29 incomplete windows, 13 of them with events.
