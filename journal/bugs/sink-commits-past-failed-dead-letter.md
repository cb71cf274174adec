# The Kafka sink committed past a refused record whose dead letter Kafka had not taken

**How it showed.** A record of just under 1 MB with an unknown field fitted in its topic, but with a letter's headers it did not. Its offset was committed, there was no letter, and the task ran on.
And while the broker refused all letters, the task failed, but committed past 20 late payments as it closed. They neither counted nor were letters.

**Found by.** A tester who attacked the clients and connectors, with a real broker and worker.

**Cause.** The task trusted the worker to await each letter before a commit. Kafka 4.4's worker forgets a letter that fails at once, and forgets the others before it throws for one, so its closing commit awaits nothing.
Nor does it await its own letters, of records that a converter or a transform refuses.

**Fix.** `PendingLetters` keeps each letter until Kafka has it. No offset is committed beyond one, and one that has failed stops the task, with its offset and the cause.
The futures that Connect's API gives are not enough: there are none for the worker's own letters, and with `errors.log.enable` one that failed at once is given as written. So the task also watches the worker's reporters.

**Tests.** `PendingLettersTest`, with the worker's own classes, and `DeadLettersTest.aDeadLetterThatKafkaDoesNotTakeStopsTheTaskAtItsRecord`.

**Cost.** The task never waits for a letter. A backlog of 300,000 late records became letters at 7,600 a second, and at 7,300 before (one run each). A record whose letter is too large now stops the task until the limits are raised or the offset is moved on, and the records behind it may grow late meanwhile.
The reporters are in private fields. If another version of Kafka lacks them, the log says so, and only the API's futures are checked.
