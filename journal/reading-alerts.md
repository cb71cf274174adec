# How do alerts reach Java, the page and Kafka?

All three use the one `AlertSubscription`, directly or through HTTP. These choices were made by reasoning, and none was timed.

## What a client knows of a view

To find a key's partition, a client needs the view's step and grouping columns. Those lay inside the compiled plan, which only the module `views` decodes.

| Option | Against it |
|---|---|
| The client depends on `views` | It brings a SQL parser into every user's program |
| A new call that describes views | A second source of the schema, which can disagree with the client's layout |
| **The plan begins with a `ViewShape`, which `protocol` reads** | That part of the plan is now the clients' business too |

`client.view(name)` asks the cluster each time, though `client.field(name)` believes its layout. Fields are never removed, but a name may have passed to another view a moment ago.

A stream with `next()` and a future would have been shorter than one with a listener. But a caller whose `get` times out, and who then calls `next()` again, loses the batch that came between.

## The page

`EventSource` can't send a token, and an endless `fetch` takes one of a browser's six connections, even in a hidden tab. So the page asks twice a second for the alerts up to the frontier, with `from` and `to`.

The plot reads at most 90 windows, one call each, and then only the new ones. It looks back ten minutes at most, since owners compute a window again once it is 15 minutes old, and for a view of a day that reads a day.
So a view with a step of an hour gets one point. A call for a range of windows would mend that, and is not built.

In the browser, the band of the demo's view was hardly visible: 249 cards, and 246 to 251. Bounds come only from a window's two edges, so they are narrow unless the window is short. `docs/page.png` shows a window of one second.

## Kafka

`FinalsTask` gathers blocks into windows, and has an offset of another kind, so alerts have a task of their own in the same connector.

- The offset belongs to the view's id and `since`, not to its name. A quiet view's position is the end of its *next* window. With a step of a day, a successor of the same name would have skipped up to a day.
- Progress is written without `keep` too. For finals, an old offset only means reading empty windows. For alerts it means computing all of that time again.
