# A source skipped alerts if its view was dropped and made again

**How it showed.** A source was stopped. An event raised an alert, the view was dropped, and another was made under its name. The source went on with that one as `RUNNING`, and the topic lacked the alert.

**Found by.** Reading, and then a run on real brokers, workers and nodes. An independent tester of the clients and connectors found it too.

**Cause.** A task failed only while no view had the name. An offset for a view that it could not find made it begin with the oldest that there was. A paused task did the same.

**Fix.** It fails whenever its own view is neither present nor replaced. The alerts can't be had any more, since a drop forgets the view. After a reset of its offsets, the same run went on with the new view.

**Test.** `AlertsStartTest.aSourceFailsIfItsViewWasDroppedThoughAnotherHasTheNameByThen`.

**Cost.** After a drop, a restart is no longer enough, even if no alert was missed.

At first that missed [the offsets of 0.2.0](old-offset-hides-a-dropped-view.md).
