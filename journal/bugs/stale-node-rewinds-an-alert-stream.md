# A node that had missed a view's replacement rewound a resumed alert stream

**Found by** an independent tester of views. A reader of the new view resumed at a node that was cut off. That node sent an id which named the old view, and the next node gave all of the new view's alerts again.

**Cause.** A position in a view that the node did not know was taken for one in its present view, and labelled so. `TidemarkClient.view(name, position)` did the same when no node confirmed a schema.

**Fix.** The node answers 503 if the id's view is later than its own, until it has judged the changes up to that id, which is no less than its proposal's time. The client throws `UnavailableException`.
Confirming the schema would not do: that covers only statements that have been answered, and a view's alerts can be read before.

**Test.** `StaleNodeAlertsTest.itSendsAReaderOfTheNewViewAway` and `aClientThatIsUnsureGivesNoOlderViewThanThatOfAPosition`.

**Cost.** A made-up id that names a view from the future gets 503.
