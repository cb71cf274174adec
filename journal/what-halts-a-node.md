# What may halt a node

**Problem.** Any exception in a worker halted the node. That suits a lane, whose copies fail apart. But all owners compute the same view from the same events, and a reader that gets no answer asks the next owner. So one bug in a view or a read stopped them all, and a saved view did so again at each start.
[A plan that could not be decoded](bugs/nested-exists-halts-every-node.md), [a long rule](bugs/long-rule-overflows-the-stack.md) and [a page of no keys](bugs/raised-page-of-no-keys-halts-owner.md) each did that. Checking more input had closed one at a time.

**Decision.** A node halts only for durable state. Other work reports a `ContainedFailure`.

| What fails | What happens |
|---|---|
| A read, in its job or in its turn on the loop | It is answered as `unavailable`, with the error |
| A job or a turn of a view's shard | The shard is thrown away and made anew. Each pause is as long as it has been failing, up to ten minutes |
| Making partials | The feed asks the next owner |
| Decoding a plan | That view is not computed |
| An error of the disk that halted before, a replaced folder, or a full heap | The node still halts |

| Option | Judgement |
|---|---|
| Catch in `PoolWorker`, for all jobs | It does not know what a job has left half done, and its caller would wait for ever |
| Stop the whole view at its first failure, as for a full disk | A reader of one old window could then stop the present alerts |
| Stop it for good | A bad event leaves the window in time, and the view then works again |
| Keep a dropped view that can't be decoded stopped | A stream of its name would wait for its last window for ever. Its windows are `incomplete` instead |
| **Catch where the work's owner can fail it** | Chosen: `ViewJobs`, `ViewShard`, `ViewAnswers`, `FreshAnswers`, `ShardJobs.tryToRead` and `PendingQueries` |

**The risk** is that bugs go unseen. So each counts in `tidemark_internal_errors_total`, which has an alert, and the log gets a stack every 10 s at most. In simulations and in the fuzzer such a failure still counts as a halt, unless it is a `PlantedBug`. Every seventh seed with chaos plants those for some seconds, on all nodes at once.

**Not covered.** What a loop does with a job's result, after the job, still halts if it throws. So does a peer's message about views that is well formed and breaks an invariant on the loop.
