# Small jobs that were done twice

After history, links and state files each had one mechanism, we read the rest of the engine and `host` for smaller twins, hoping to remove
900 lines. We removed about 220. The rest of what looked alike turned out to differ for a reason.

## How we looked

We read every class outside `history`, `lane.fenced`, `lane.store` and `owner.archive`, ran a detector of repeated lines, and scanned the bytecode of all modules for members that main code never
uses. In these packages the scan found two unused methods and one unused record component. Its first version missed the component, because it counted a call of
any record's `atMicros` as a use of every other's.

## What was merged

| Job | Before | Now |
|---|---|---|
| Ask nodes how far they are | `ClusterSurvey`, and a second protocol with its own topic, rounds and answers in `MemberChangeDriver` | The driver calls `ClusterSurvey.ask` |
| Describe a node's copy of a lane | One record for the status page, one for surveys, and loose fields in the driver's answer | `ReplicaStatus.HeldLane` |
| Tell a peer what was accepted | Changes in one message, and losses in one of the driver's | Both in the message of `ChangeLog` |
| Say who votes on the time | A mutable object that three classes shared, with a version number | The value `ClockVoters`, which `CheckedClock` keeps current |
| Keep the cluster's progress on disk | A class of one static method | `ClusterProgress.open` |
| Check the window that a query names | A check in each of four answers, and two lists of those queries | `Query.OfWindow` |
| Read as many stored windows as fit in an answer | One loop for finals and one for digests | `WindowAnswers.readStored` |
| Read a time from the wire | Four hand-written checks of its range beside `Micros.read` | `Micros.read` |

All but the first three rows leave the simulator's trace of 150 seeds unchanged. Those three change messages, so they were checked by the stories about members and lost
disks, and by 400 seeds. The driver now judges as soon as every node has answered, and not at its next round, so each step of a change can end up to a second sooner.
In return, the answers that it gets while a change is unfinished are whole statuses, and not a few bytes.

## What was left

| Candidate | Why it stays |
|---|---|
| One table of requests for `ClusterSurvey`, `QueryTransport` and `SnapshotFetch` | The first gathers many answers, the second counts by token and can be cancelled, and the third has one request of each kind. They would share only a map |
| `DigestCheck`, `LinearizableLookUps` | They have no protocol of their own. Both already use queries |
| One limiter for `IngestThrottle` and for copies | The first finds its rate and refuses. The second is given its rate and makes requests wait |
| Shorthands such as `host.nowMicros()` and `host.settings()` | Tried on a copy: about 300 call sites change, only 50 lines go, and there are then two ways to say each thing |
| A reflective proxy in place of the delegating methods of `PacedHost` | It would save about 65 lines by our estimate, but the compiler would no longer check it, and every call at a `pace` above 1 would be reflective |
| `NodeService` and `Host` as classes | Tests stand in for both |
| The hash tables and sorts in `window`, `join` and `owner.state` | They are the loops that look at each event, and are laid out for the processor's caches |

## Later: hosts, and three long files

`PacedHost` and `HostWithNetwork` now share `ForwardingHost`, whose default methods the compiler still checks. The three real hosts keep their seeds, counters and budget in one `RunResources`.
`LaneLog` lost its reading (`LaneReader`), its old terms (`OldTerms`) and what starts set aside (`SetAsideLog`). `FencedLane` lost its messages (`LaneInbox`), and `EventsTask` its sending (`RecordSender`).
