# A node with an empty disk said that a live view did not exist

**How it showed.** For the first seconds after it started on an emptied disk, a node answered a read of a view with 404 and `"retry": false`. A client would take that for a dropped view.

**Found by.** The check with real power cuts, in `five_lost` and `far_blackouts`, the first time that its readers asked for a view.

**Cause.** HTTP looked a view's name up in the node's own schema, which is empty until a peer has sent the list of changes. Ingest and `POST /v1/sql` first confirm that the schema is the newest, but reads did not.
By the same code, a node that was cut off denied a view that had been made meanwhile, and the lists of views and fields were silently short. The simulator asks by id, below HTTP, and so never saw it.

**Fix.** A 400 or a 404 about a view, and both lists, now need that confirmation, and are 503 without it. Answers need none, so old finals can still be read in a stall. `CutOffNodeTest` has the case.

**What remains.** The Java client asks most holders of one lane for the schema, but after 2.5 s it settles for any one. If a new client reaches only an emptied node, `view` and `field` can still say that there is none.
