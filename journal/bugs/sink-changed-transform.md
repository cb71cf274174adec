# Records counted twice, or were dead letters too, if a transform or converter changed before their second delivery

**How it showed.** A worker was killed after it had saved 10 records, and before its commit. With a new transform that supplied their ids, 11 records counted 21 times. With another setting of the converter, 10 that counted were dead letters too.

**Found by.** An independent tester of the clients and connectors, on real brokers, workers and nodes.

**Cause.** A task can only send or look up the event that its own converters and transforms make. Nothing told it that others had made those records into events before.

**What was tried.** Before each poll was sent, a task committed how far it would send, and a hash of those settings. A task that found another hash failed. With the earlier settings back, 11 of 11 then counted.

That was undone, since [a harmless, orderly change failed a healthy sink](orderly-change-of-a-transform-fails-the-sink.md). Without the check, a change of ids made 34,353 payments count 34,452 times.

**Fix.** [The intake](../kafka-intake.md) refuses transforms. Each offset has a hash of the converters and the mapping of names, and a task that stops in order adds the offset before which it has sent all that it ever will.
A task with another hash starts only if the committed offset has passed that or, after a crash, the end of the log. So an orderly change passes, also under load, unless a refused record still waits for its look-up after 2 s. Then the change is refused, with the way out.

In 0.4.0 the hash had only those settings of a converter that are `true` or `false`, since others may be passwords or addresses. A second hash now has all others, except for values with `://` and for names that speak of access to a registry: credentials, hosts, timeouts and caches.
A hash of those too would keep an intake from starting after a crash once its password had expired. Offsets of 0.4.0 have no second hash, and are judged by the first.

**What no fix can cover.** The sink of 0.3.0 left no hash. Its offsets have the same bytes whichever settings made its events, and an event under another id can't be looked up. Refusing them all would refuse every upgrade after a crash.

**Tests.** `BookmarksTest`, `ConverterFormatTest`, `IntakeOptionsTest`, and on real workers `WorkerVersionsTest`.
