# Alerts of views that are replaced all the time lag after power cuts

**Two causes are fixed, and a limit is left.** The alerts' values were right.

**Found by.** [An independent record of clients' calls](../fixes-since-0.3.0.md#the-same-checks-after-the-work-on-speed), on 1d4045019.

**How it showed.** Three nodes on four or five crowded cores took 45,000 events a second, and the power of all was cut seven times in 100 s. Two of about ten views were replaced every few seconds.
Their readers were about 100 s behind, and had not caught up a minute after the last start.

**Cause.** After a start of all nodes, every view reads its events again. A log of each such scan showed up to 300 in one node's queue, and waits of up to 67 s. A reader asks for a version only when it has finished the one before, so it waited that long for each.
The queue had much that nobody needed:

- A scan for an ended view went on past its end: 57 s of events for a version that had lived for 5.
- A feed that has waited for 5 s asks the next owner. So all three read the same events, also after one had answered, and after the reader had gone.

**Fix.** A scan stops at its view's end. A feed takes its asks back when it has an answer or is closed, and a scan that nobody waits for is dropped.

| The same scenario | Longest wait in the queue | The two readers |
|---|---|---|
| Before | Not logged | Over 60 s behind, 70 s after the last start |
| Before | 67 s | Over 100 s behind, 75 s after it |
| After | 39 s | Current about 60 s after it |
| After | Not logged | Current about 35 s after it |

The versions differ between runs, and other work shared the cores. We did not time the two changes apart on real processes.

**Not done.** Turns by view would not help, since most scans are of different views. One scan for all views that want the same pages would, but it is a redesign.

**A third cause** was that each share of one view read the events for itself. [That is mended in the simulator](../back-to-normal.md#the-cut), by `SharesAfterPowerCutTest`. But on 18 real processes at 500,000 events a second, five views still never caught up while the load lasted.

**What is left.** On a small node, views that are behind get between a quarter of a core and half of its cores. While cuts come faster than they can catch up with that, alerts stand still.

**Test.** `ViewStoriesTest`: `theAlertsOfAViewThatHasEndedNeedNoEventsFromAfterItsEnd` read 88,219 events for a view that had 600, and `anOwnerDoesNotReadWhatOthersHaveGivenWhileItWasBusy`.
`ViewsAfterPowerCutTest`, expected to fail, shows what is left. After a power cut, three owners read 9,000 events for one view, and 64,000 for ten. It counts events, since the simulation charges no time for a view's computing.

**A second reading** found nothing to mend. A withdrawal that is lost or late, or that names a position which the feed has since given up, costs only a needless scan or one more ask. No shard asks for events from after its view's end.
Forty new seeds held. So did real processes whose members changed during 35 faults, with 14 views replaced and 9,440 alerts checked. The flood was not run again.

**A second reading of the shared scans** found no wrong or missing alert. In two runs, four real nodes with eight partitions lost power 66 times, often all at once and again while they caught up, and 40 views were replaced.
An outside checker judged 51,628 alerts by brute force. The load was 500 events a second, and nothing shows how many scans were shared.
