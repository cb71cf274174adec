# Both connectors failed for good if no node answered as they started

**How it showed.** The cluster and a worker were restarted, and the worker was back first. Both tasks were FAILED, and stayed so.

**Found by.** The independent review of b356b388, with a reproduction on its code.

**Cause.** Any failure to connect was fatal, and a worker never restarts a failed task.

**Fix.** The tasks go on trying in `put` and `poll`. They fail only if every address gives a reason that waiting can't cure, which the client now
tells by `WrongSettingsException`, or if the region does not exist.

**Test.** `TaskStartTest.tasksThatStartBeforeTheClusterWaitForIt`; `wrongSettingsFailATaskForGood` keeps the other side.

**Cost.** A task with a mistyped host or port is RUNNING, and only its log says that no node answers.
