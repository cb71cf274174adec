# After an accepted loss, a card's number was saved and shown as a country

**How it showed.** Three nodes were restored from backups that were older than `ADD card`, and then got `ADD country`. A `send` that had kept running saved `"country": "4222"`.
In the simulator, a follower that had an event but not its `ALTER TABLE` did the same to a value that was already saved.

**Found by.** Reading, after a seed had lost a statement. The simulator had then been made to stop statements before each disaster, which hid the case.

**Cause.** Fields go by position, and views by a counter. Both assumed that the list of changes never gets shorter, but a loss can shorten it.
So a new view could also get a lost one's id, a statement that had been overtaken could be accepted after all, and a window could be final under two `HAVING`s.

| Option | Verdict |
|---|---|
| Take a field only once every member has saved it | One dead node would block it |
| Have the record reserve the positions that surviving events use | It would have to read all lanes and archives |
| Names or ids in each event | Every event pays, and stored events change |
| **Go by time** | No lane takes a field before its frontier has passed the statement, so an earlier event can't have it |

**Fix.** The record names the time from the first entry that may have had an unknown proposal until the fence (`LostStatements`). Statements of that time are void, and views are incomplete in it.
Its events keep only the fields that were added before them. A view's id is its proposal's time.
A client tells each node which fields it means, and is refused the events that would be misnamed (`ClientFields`). It used to ignore every change after a lost one, and now follows them.

**Tests.** `StatementsTest.theSavedValuesOfALostFieldNeverGetTheNameOfALaterOne`, and clause 142 of `check/`. Seeds run statements about views through their disasters again, and 14 of the first 207 lost one.
`MEMBERS_AGREE` had demanded one list for ever, which no system can keep when all disks with a change are gone. It now lets a record drop statements, and only those that no survivor had (`ChangeChecker`).
Seeds still add their fields before the disasters.

**Cost.** For some seconds after a loss, statements get 503.
