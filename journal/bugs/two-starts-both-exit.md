# Two processes that started under one name could end each other

**Found by.** Reasoning, and then shown in simulation. It was not run on real processes.

**How it showed.** Two processes started within 200 ms under one name, and each peer reached one or the other, by chance. In 9 of 450 runs both exited as replaced, so the node stayed down. Nothing was lost.

**Cause.** Each lane decided for itself which process was the newer, and losing in any lane ended a process.

**Fix.** Until a process has learnt every lane, only its node's own lane can end it. If it is overtaken in another, it begins again there, as after a fence, and the check for a replacement decides whether it may claim again.
In the same 450 runs, exactly one process was left each time.

The model had let such a process halt. All eight of its short searches with a replaced process also hold if it goes on. That about doubles their states, so only one runs both ways (`STILL_STARTING`).

**A second fix.** The winner still exited if it heard of its rival's claim in some lane only after it had learnt all lanes. That took a claim that was held up for seconds, and was shown in simulation.
Now only a node's own lane, or an operator's word, ever ends a process, so the case for one that has learnt every lane is gone.

**Tests.** `TwoStartsTest` has one for each fix.

**Cost.** While the node's own lane waits for a holder, two such processes may take turns in the other lanes. A replaced process that reaches no holder of its own lane stays up until it does, without a part in any lane that has told it.
