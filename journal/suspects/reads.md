# Suspects: input and freshness

| What was suspected | Verdict | Evidence |
|---|---|---|
| A query's partition is checked only against its upper bound. | fixed | [long-key-look-up-halts-owners](../bugs/long-key-look-up-halts-owners.md). Only a Java caller could give a negative one |
| A subscription's time and keys are not checked. | fixed for keys | The same file. Any time is a valid place to start. The fuzz target `live-queries` asks running owners with such times, and had no finding in 29,597 inputs |
| A long `authorization` in a query for pairs halts an owner. | fixed | The same file |
| Any answer settles a read of the busiest keys, however stale. | fixed | [newest-view-result-is-stale-final](../bugs/newest-view-result-is-stale-final.md) |
| A window's list is ranked by its bytes, which a refund can shrink. | fixed | [stale-answer-beats-fresh-one](../bugs/stale-answer-beats-fresh-one.md) |
| A slow page that is hedged cuts a list over HTTP/1.0 with no fault. | fixed | [http10-large-window-cut-short](../bugs/http10-large-window-cut-short.md) |
| `HEAD` is not treated as a read. | fixed | [head-is-no-read](../bugs/head-is-no-read.md) |
| A huge open window on another node is a 400. | fixed | [huge-open-window-is-invalid](../bugs/huge-open-window-is-invalid.md) |
| A new `HAVING` grades earlier windows in a stall. | fixed | [bad-clock-backdates-sql](../bugs/bad-clock-backdates-sql.md) |
| `/v1/totals` drops a repeated key. | no bug | It is read once, and each line names its key. The contract now says so. An empty key is a 400 |
| Kinds of answer that `AnswerRanking` does not list count as final. | held, by reading | They are pages of finals, "large", "lost", "invalid", "before the start" and changes, none of which a second owner improves. Refusals and "removed" are handled before it |
| A view's owner trusts its own frontier for an open window that is named. | held, by reading | That answer is provisional and has its `complete_before`, so a reader asks all owners if it is old |
| A mirror's copy of totals counts as current while its owner talks, though that one's frontier stands. | held, by reading | The copy passes on the owner's `complete_before`, by which `HedgedReads.isRecentEnough` judges it |
