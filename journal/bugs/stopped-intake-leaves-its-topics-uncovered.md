# A topic that was made while its own intake was stopped had no hold

**How it showed.** Two processes of one name had different topics. One was stopped in order, and one of its topics was then made and got records. The other moved the shared hold on, so those records were `frontier-passed` letters when the first came back.

**Found by.** The author of [the fix for a process that runs or has crashed](intakes-of-one-name-share-a-hold.md), by reading.

**Cause.** A task lifts the hold for its topics as it stops, since it can't know whether the next one will have the same. To the processes that remain, one that will come back looks like one whose topics were given up.

**Fix.** They need not tell the two apart until such a topic exists. A task that stops leaves the pattern of the topics that it was waiting for on the nodes (`LeftTopics`), for a horizon.
The others then require a hold for each partition that matches, as they do for their own topics, and stand still without one.

On a real broker, with a horizon of 5 minutes, one run each:

| As a task stops, the hold | Letters, of 20 punctual records | Finals trail, 30 s after a pattern was widened process by process |
|---|---|---|
| Is lifted | 20 | 5 s |
| Stays. This was built, and undone | 0 | 36 s, since the old pattern's hold stands until it lapses |
| Gives way to the pattern | 0 | 5 s |

The pattern is spelt in the names of holds that lie in the far future. Those are already saved, limited by token, and lapse at the right time.

| Other place | Why not |
|---|---|
| The metadata of a committed offset | A process whose only topic is missing has no partition to commit for |
| The `client.id` in Kafka's group | It goes with the member, so a process that starts later learns nothing |
| A new field of a hold | It changes a stored format for one user |

**Cost.** One more call of the binary protocol, `LIST_HOLDS`, which a task makes ten times a second. For a horizon after such a stop, tasks also list Kafka's topics that often, and `/v1/status` shows those holds.
If a topic appears in that time that only a pattern which was given up matches, finals wait for the rest of it, or until those holds are lifted. A pattern of over about 1,360 bytes keeps its hold.

**What it does not cover.** A process of 0.4.0 knows nothing of the patterns, and moves the shared hold on as it always did.

**Tests.** `LeftTopicsTest`, and in `MissedHoldsTest`: `aProcessThatHasStoppedInOrderLeavesANewTopicCovered` and `aPatternThatWasGivenUpDelaysNothingWhileNoNewTopicMatchesIt`.

## A second reading

On a real broker and three nodes, the pattern outlived a crash of all nodes, and all 20 records counted. `status` of this release and of 0.4.0 both pass over such holds. With 0.4.0 as the process that remained, all 20 were letters.
Two bugs showed, each with one node down at the stop: [the pattern was missed](returned-node-hides-a-left-pattern.md), and [the old hold came back](short-outage-keeps-a-stopped-tasks-hold.md). The first also showed if that node lost its disk afterwards.
The loop in `MissedHoldsTest` is as strict: its 100 searches take over 10 s, and a hold that is free to move begins to after about 5.
