# Suspects: requests, readers and the ports

| What was suspected | Verdict | Evidence |
|---|---|---|
| A window with over 128 MB of finals in one partition ends every subscription without a filter, each time it resumes there. | fixed | [large-finals-end-subscriptions](../bugs/large-finals-end-subscriptions.md) |
| A stream or a listing over HTTP never gets past a window that has no room in `reply_bytes`. | fixed | The same file |
| The look-up of an id that was repeated for hours gives 503 every time. | fixed | [long-walk-back-never-ends](../bugs/long-walk-back-never-ends.md) |
| A page of pairs can need more than the 80 s that a long read gets, at every try. | fixed | [sparse-pairs-never-listed](../bugs/sparse-pairs-never-listed.md) |
| In the binary protocol, a read is given up long before its reader's wait is over. | fixed | [binary-ask-withdrawn-too-soon](../bugs/binary-ask-withdrawn-too-soon.md) |
| A binary ask for a key that names the wrong partition gets final zeros. | already fixed | [ask-names-wrong-partition](../bugs/ask-names-wrong-partition.md) |
| One element that is nested over 1,000 deep fails its whole batch. | fixed | [nested-element-fails-batch](../bugs/nested-element-fails-batch.md) |
| One member with a name of over 50,000 characters fails its whole batch. | already fixed | [json-names-stay](../bugs/json-names-stay.md) |
| Receipts that repeat a long id are not charged. | already fixed | [json-names-stay](../bugs/json-names-stay.md) |
| `POST /v1/clock/accept` ignores its body, even `dry_run`. | already fixed | [json-names-stay](../bugs/json-names-stay.md) |
| A member that is given twice in an operator's body is not refused. | already fixed | [json-names-stay](../bugs/json-names-stay.md) |
| A GET with two old WebSocket headers takes the next eight bytes for its body. | fixed | [websocket-keys-take-a-body](../bugs/websocket-keys-take-a-body.md) |
| Strangers keep a node's loop busy with TLS key updates. | already fixed | [tls-key-updates](../bugs/tls-key-updates.md): a connection gets 4 KiB of them in its life |
| Forwarded asks fill the link to a peer. | already fixed | [forwarded-asks-fill-link](../bugs/forwarded-asks-fill-link.md) |
| A stranger can write a line in the log with each connection. | fixed | [stranger-writes-log-lines](../bugs/stranger-writes-log-lines.md). The peer port limits its warnings, and HTTP writes none |
| A connection that has to give way counts as free while its frames and bodies are still queued. | fixed | [evicted-frames-stay-queued](../bugs/evicted-frames-stay-queued.md) for frames, and [abandoned-bodies](../bugs/abandoned-bodies.md) for bodies |
| One token's forwarded asks keep an owner from leading its lane. | fixed | [forwarded-asks-cost-owner-its-lane](../bugs/forwarded-asks-cost-owner-its-lane.md) |
| A stranger with thousands of addresses keeps peers out. | only a delay showed | [peer-port-lockout](../bugs/peer-port-lockout.md#many-addresses) |
| One token's costly queries get another's events refused. | open | [flood-costs-lane](../bugs/flood-costs-lane.md) |
| Late reads multiply an overload. | already fixed | [read-retry-collapse](../bugs/read-retry-collapse.md). Not tried again on real processes |
