# Listing the raised keys

**The problem.** Alerts are changes. An analyst who wanted the cards that are blocked now had to follow the stream from the view's start, and owners compute all that is older than 15 minutes again.

No option was measured. These are the reasons.

| Option | Verdict |
|---|---|
| Ask the `Grader` for its watched keys | It is only a cache, and drops raised keys when memory is short |
| Grade the window again with a second `Grader`, as a hand-over does | It needs a second screen's memory for each read, and the shard's own job, so alerts would wait |
| Keep the list up to date at each step | Every view would pay for it all the time, and few are ever listed |
| **Sweep the window at the first read, and later apply the alerts since** | Nothing until someone asks. The sweep holds one hash's keys at a time, on a worker of its own |

A list has only keys and grades, and a page reads its values from the store. So a page is a function of the saved events, and the next may come from any owner.
Around a loss a key's alerts need not add up to its grade, so no list is carried across an incomplete window.

Old windows are refused. A shard for old windows moves on as soon as it can, and would have to stand still for as long as someone pages.

## A second reading

On four real processes, two views were listed for a minute, with each page from a random node and limits of 7 to 10,000. Meanwhile a node was killed and started again, and one view got a new `HAVING`, a new step and a new key, and was dropped and made again.
All 209 lists, with 46,992 keys, agreed with the last grades of the stream of alerts. Keys included the empty string, a line break, an emoji, 256 bytes and negative numbers. Made-up cursors got 400. Nothing was found.

Not tried on real processes: an accepted loss, short memory, cursors near 15 minutes of age, and what a sweep of millions of keys costs.
