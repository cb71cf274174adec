# Clients in other languages

**Problem.** At 0.3.0 only Java had a client. Clients from openapi-generator 7.29.0 failed on `/v1/totals` and on a window's listing, which were NDJSON only.
The Python example had no token, so on a secure cluster it tried 40 times, and then said that the events "may count".

## An array for those who ask

| Option | Verdict |
|---|---|
| An array whenever `Accept` names JSON | No. axios sends `application/json, text/plain, */*` by default, so programs that read lines today would break |
| A parameter, `format=json` | No. No generated client would send it unasked, and HTTP has a header for this |
| An array if `Accept` prefers JSON, and a tie with a wildcard goes to NDJSON | Chosen |

The array is made from the lines' bytes, chunk by chunk, so there is still one writer of results, and a large window is never held whole.
The generated Python client then read all three calls as it was. `typescript-fetch` sends no `Accept` at all, and needs one line of configuration.

## The Python package

| Question | Choice, and why |
|---|---|
| HTTP or the binary protocol? | HTTP. The binary one needs the layout and the choice of owners, which would be a second copy of the Java client |
| `requests`, or the standard library? | `http.client`. It tells a connection that was never made from one that broke, which decides between `refused` and `unknown` |
| Return refusals, or raise? | Raise. A caller who ignores a list of receipts would lose events silently |
| Learn the members? | No. Behind gateways or a load balancer it must not, and it needs the right `read` |
| Classes or dicts? | Dicts, so that a new member of the JSON needs no new client |

Only these choices were built, and its speed was not measured.

## Under faults

`OtherLanguagesTest` has three nodes and two gateways with TLS. Python sends through both, resends a fifth of its batches, and follows finals and alerts through both, as Node's `eventsource` 4.1.1 does.
The node that all of them use is paused, and then a node and a gateway are killed. All eight streams must equal a later read of the same span, whose sums must be those that were sent. It found no fault in the nodes.

**A wrong guess** was that the example would run on `eventsource` 5 as it did on 4. With 5.1.9 on Node 26, it exited silently when its first address refused the connection: that version's timer for the next attempt does not keep Node running.
The example now holds a timer of its own. CI has Debian's Node 20, which is too old for version 5, so that was tried once, as was Python 3.14 with its stricter checks of certificates.
