# A node with an empty disk said that a live view did not exist

**How it showed.** For the first seconds after it started on an emptied disk, a node answered a read of a view with 404 and `"retry": false`. A client would take that for a dropped view.

**Found by.** The check with real power cuts, in `five_lost` and `far_blackouts`, the first time that its readers asked for a view.

**Cause.** HTTP looked a view's name up in the node's own schema, which is empty until a peer has sent the list of changes. Ingest and `POST /v1/sql` first confirm that the schema is the newest, but reads did not.
By the same code, a node that was cut off denied a view that had been made meanwhile, and the lists of views and fields were silently short. The simulator asks by id, below HTTP, and so never saw it.

**Fix.** A 400 or a 404 about a view, and both lists, now need that confirmation, and are 503 without it. Answers need none, so old finals can still be read in a stall. `CutOffNodeTest` has the case.

**The same cause, outside HTTP.** That fix mended one interface. A search for every place that calls a name unknown found these:

| Where | It went by | Now |
|---|---|---|
| The Java client's `view`, `field` and `views`, and so the Kafka source of alerts | Most holders of one lane, or any one after 2.5 s. Even most may have been emptied | The frame `CONFIRM`, which asks the same `SchemaLease` as HTTP. If no node is sure, `UnavailableException` |
| The same in a callback, and `send` of an event with another client's field | The client's own layout | The same |
| The Kafka sink | An answer up to 3 s old. After one record with a typing error, one with a field that had just been added became a dead letter, unless the announcement came first | A confirmation that was asked for after the record was polled: one for each batch that has an unknown member |
| `tidemark send` | Its seed's layout at the start, however long its pipe ran | One for each read of the input that has an unknown member |
| The answer to a statement | Every node having it in memory. After a power cut of all, they could vouch for the older schema until the lanes had brought it again | Every node having saved it |

`UnsureSchemaTest` and `AddedFieldTest` have the first four on real processes. The last was found by reading, and was not reproduced.
