# With the documented token, one late record stopped the Kafka sink for good

**How it showed.** With `tokens/hold.token`, a record 40 s old failed the task: "The token lacks the right to read". So did every restart.

**Found by.** The independent review of b356b388, with a reproduction on its code.

**Cause.** The sink looks late records up, which needs `read`. The token lacked it, and nothing checked or said so.

**Fix.** `hold.token` may also read, and the sink checks all of its rights as it connects. Beside it: with `errors.log.enable` and no
dead-letter topic, a refusal was only logged. It now stops the task, as the documents say.

**Test.** `TaskStartTest.theDocumentedTokenGetsPastALateRecordAndAWeakerOneIsRefusedAtTheStart` and `aRefusalThatWouldOnlyBeLoggedStopsTheTask`.

**Cost.** A new cluster's `hold.token` can read results. In an older cluster, add `read` to the sink's token, or the sink does not start.
