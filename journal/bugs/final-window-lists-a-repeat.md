# During a preview, a final window listed a repeat as a counted event

The cause, the fix and the tests are those of [event-list-not-marked-provisional](event-list-not-marked-provisional.md).

**Found by.** The independent review of b356b388, with a reproduction on its code.
