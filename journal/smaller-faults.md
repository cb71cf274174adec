# Which of the smaller faults break a promise?

Testers of 0.4.0 and of its fixes left about a hundred remarks beside their finds: things that they saw once, or only read in the code. The project's own records had more. This is what became of each.
A fault was fixed if it broke a promise or misled an operator. Where the system was right, the page was corrected.

One wrong guess is worth keeping. A single 503 "some seconds after a kill, under a hold" did not show in a simulation of exactly that. Run again on real processes, its message said "22 s behind", and the time fitted the hold's lapse. It needed no kill at all.

## The faults

*Not run* means that the remark comes from reading, and that nobody has tried to show it.

| Fault | Verdict |
|---|---|
| **The page and `status`** | |
| The page stays green when it can't know, blames a node for a gateway, rounds sums, and more | [Fixed](bugs/page-looks-healthy-when-it-cannot-know.md) |
| After a jump of most clocks, the right one looks wrong | [Fixed](bugs/jumped-clocks-blame-the-right-one.md) |
| `status` names no heir, and is silent while a restored node refuses files | [Fixed](bugs/status-names-no-heir.md) |
| In a large cluster, `status` lists no unready node unless an incident names it | Fixed: it lists five. No test |
| The page hides a replaced view's alerts; `status` hides an owner that is behind | Fixed earlier ([one](bugs/page-hides-a-replaced-views-alerts.md), [two](bugs/status-hides-an-owner-behind.md)) |
| The page can't draw the keys `.` and `..` | A browser can't put them into a path. It gives their totals, and says so |
| `status` says "being copied" of history that no node has, and "not started" of a joiner on an old folder. Reverted nodes offer `--gone` for a running one. Folders with nothing but their identity are "catching up" | Left. Each was seen once, in a recovery, and has no test |
| **Reads and views** | |
| Fresh reads fail under a hold | [Fixed](bugs/lifted-hold-fails-fresh-reads.md) |
| A view that once had `EXISTS` is never read fresh | [Fixed](bugs/former-exists-refuses-fresh-reads.md) |
| Old windows give 503 after a restart in a stall | [Fixed](bugs/restart-in-a-stall-hides-idle-windows.md) |
| A paged window is named incomplete after its results | [Fixed](bugs/paged-window-is-named-incomplete-late.md) |
| Totals in a cut lack the other side's events, and a cut-off node takes 4.5 s to refuse a fresh read | [Fixed earlier](reads-in-a-cut.md), but for reads that begin in a cut's first 2 s, before anybody can know of it |
| A new `HAVING` lists the old first window; a longer step, or a view of events, leaves a step ungraded; a plain read gives tomorrow; a closing alert names the wrong version | [Fixed earlier](grading-the-open-step.md) |
| An exception ends all views; a long chain holds the compiler; one instant is limited to 64 MB; many ended views are slow | Fixed earlier ([one](bugs/nested-exists-halts-every-node.md), [two](bugs/nested-case-hangs-statements.md), [three](bugs/one-instant-ends-all-owners.md), [four](bugs/ended-views-stop-a-cluster-with-keep.md)) |
| A look-up without `sent` gives 500 after a loss | [Fixed earlier](bugs/lost-first-copy-fails-a-look-up.md) |
| A stream of alerts waits for a stopped version, and a webhook for an alert that its receiver refuses | As promised: going on would skip alerts in silence. Both pages say how to go past |
| A page of `unpaired` among millions of events takes seconds; readers of very wide pages get refusals; the largest body is partly `overloaded` | Within the limits as they are stated |
| Decoded revisions, a wide page's JSON and a step's copy are in no budget | Not run to a failure |
| A view by another key costs 0.4 cores at 300 partitions; an instant of 120,000 events took minutes under `OVER`; a provisional result had an old version | Seen once on starved cores, or in a cut. Not traced |
| **Clients and files** | |
| A Python stream that has raised passes for ended | [Fixed](bugs/broken-python-stream-passes-for-ended.md) |
| Python tries each connection that a balancer has dropped | [Fixed](bugs/python-tries-each-dropped-connection.md) |
| A `Decimal` amount raises a bare `TypeError` | It now says to give whole cents. Converting it would guess the scale |
| Python reads `None` or a boolean as another key | [Fixed earlier](bugs/python-boolean-key-reads-zeros.md) |
| Java's largest page limit breaks the frame | [Fixed](bugs/java-page-limit-breaks-the-frame.md) |
| `0.100` is taken for thousands | [Fixed](bugs/zero-is-taken-for-thousands.md) |
| `--from 0` fails once `keep` has removed anything | Right, since it would hide a gap. The page said otherwise, and was corrected |
| One node's 401 ends a Python stream or a webhook | Left. No page promises more, and it is how a removed token ends them |
| A webhook's host with an underscore | Refused at the start, by reading |
| Unclear messages: seconds read as milliseconds, a pattern's wrong letter, `LAG` and `ROUND`, `http://` to a secure node, `adopt` suggesting `down` | Left. Each refuses rightly |
| A result for each event lists strings first | Members of JSON have no order |
| Finishing an interrupted file looks up 700 rows a second | Seen once. The total was right |
| **Gateways and clocks** | |
| A gateway stops being a witness | [Fixed](bugs/late-greeting-takes-a-gateways-vote.md) |
| A dead chronyd's slew outgrows the bound | [Fixed](bugs/dead-chronyd-slews-past-the-bound.md) |
| Strangers' calls are relayed; a new founding halts a gateway; a statement gets `overloaded` after it was carried out; gateways' frames and later partitions are in no budget | Fixed earlier ([one](bugs/strangers-slow-a-gateways-callers.md), [two](bugs/gateway-keeps-an-earlier-clusters-window.md), [three](bugs/late-partitions-and-frames-outside-the-budget.md)) |
| The count of events that were stamped again leaves out `unknown` ones | The contract now says so. Their resends are counted |
| Before its first node, a gateway gives 403 for rights that its own file lacks | Left. It can pass no call on then anyway |
| A sluggish node is ready, and refuses a direct call | [Open](bugs/ready-node-refuses-a-direct-call.md) |
| `chronyc` needs its port; a leap second that is slewed stops intake | Added to the deployment page |
| chronyd's correction of the frequency is not bounded by `maxslewrate` | Not run. Narrowing's assumption of 500 ppm is stated |
| A hold's notice is dropped at a reset, once a spare leads | Not run |
| **Disks, history and tools** | |
| A disk that can neither make nor overwrite a file blocks a restart | [Open](bugs/full-xfs-disk-blocks-a-restart.md) |
| A node stays down if an unreadable chunk alone shows its lane's end | [On purpose](bugs/unreadable-chunk-blocks-start.md): an empty disk replaces it |
| Chosen ids can forge a `digest` | [Open](bugs/digest-forgeable.md) |
| A node is `whole` with damage that no read has found | Nobody can know of it. The guarantees count it as a lost disk, and `status` gives the scrub's age |
| Holds outlast a restart of all nodes | As promised, since a producer may still need them |
| `recover` may need a second run for a loss in the store | [It says so](bugs/accept-loss-waits-for-a-later-gap.md) |
| `recover lost` of paused nodes takes a minute | Seen several times, and not traced |
| Removed windows can be read again after a restore | Their values are right. Added to the limits |
| A locale's own digits get into files' names | Fixed for the commands, and for a loss's staged files. No test |
| The audit exits with 1 if it can't write | It exits with 2, by reading |
| The audit takes 256 views; callers without tokens get 1,024 holds; `init` gives gateways ports from 7400; a field can't hold today's milliseconds | Each was missing from its page, and was added |
| Two `configure` at once each report their own value | Each was in force in its turn |
| The README and Start share a folder; Use's hold begins too soon | Fixed, and `ManualTest` now runs both pages |
| The Docker recipe lacks the note's mount and a restart; the chart shares keys, renews tokens late, and its marks can be reverted | The mount was added, and the pages say the rest. No pod has been run |
| Two starts under one name may both exit | [They no longer can](bugs/two-starts-both-exit.md). Two pages were corrected |
| No revocation, quotas or encryption | Features |

Remarks on Kafka, pipes, recovery, catching up and floods are with those parts' own files in [the list of bugs](bugs.md).

## Where documents disagreed

In none of these did the system have to change. Each rule now stands in one place, and the others link to it.

| Subject | It stands in | What was corrected |
|---|---|---|
| Every true pair is `possible` | The guarantees | It is of the stamped moments, so a delayed event may miss its pair |
| Progress with one node dead | The guarantees | A start meanwhile is one more failure |
| Which windows are incomplete | Incomplete results | The contract and the list of promises had three shorter versions |
| When finals wait for the cold store | The cold store | The contract had one of the two cases, and the list of promises none |
| What `mark_dir` notices; how long a hold lasts; codes for a `sent` that is far from its stamp; a file without `survive` | The contract | Each lacked a case |
| `keep`'s margin | Limits | Operate said that it deletes within seconds |
| The time to come back, and to a final in a flood | The README's figures | Operate had only the calm ones |
| Isolation of tokens and views | The known issues | The list of promises now marks both as not kept |
| What the audit shares with the engine | The audit | It shares the code for views |
| A Kafka record's `sent`; "once, or one letter" | Reading from Kafka | The contract names the difference, and the promise its exceptions |
| Alerts after incomplete windows; a stopped or dropped view | Views | Both were unconditional in one of two places |
| One id; a look-up's 404; a failed node's hold; a pipe's bad row | The contract | Use had simpler and stronger versions |
| Rows that differ in a field; entries for a file | Files of events | `send` did refuse such rows, and a small file takes two entries |
| "Names are never changed"; "no floating point" | The contract | Changes are in the changelog, and the Kafka source rounds decimals |
| `replay` counts what a cluster would refuse | Views | Added. Refusing wide stamps would refuse files with coarse times |
| Late events, the four assumptions, 400 nodes, a final that turns incomplete | Concepts, the guarantees and the README | They are weaker than the brief, and said so already |

## A second reading of the four weaker statements

None takes away what a user of 0.4.0 could rely on.

| Statement | Why it is no bug |
|---|---|
| Bounds are of stamped moments | 0.4.0's Concepts said that an event is stamped as it arrives, and its contract that events which are stamped again may be no pair. A producer that needs the event's own time gives it |
| A node that starts is one more failure | 0.4.0's Failures, which is part of the guarantees, said so. Its disk may be old, so not waiting would risk a wrong final |
| The counter has only saved events | It is a share of `tidemark_gateway_events_total`, which leaves out the same events. It never proved that none was stamped again, since a crash loses it |
| Names may change, with a line in the changelog | 0.4.0 had itself changed some. This release removes none from the contract or from `openapi.yaml` |

## A provisional answer while a statement is under way

An outside checker requires that every answer for a window names the version that grades it in the end. Under holds, a `CREATE OR REPLACE` took 9 s, and two provisional reads during that call named the old version for a window that the new one then got.
The statement had not been confirmed, and provisional answers may change, so we took that for the checker's fault. Nobody else has judged it. The checker found nothing else in that run, or in one with gateways under faults.
