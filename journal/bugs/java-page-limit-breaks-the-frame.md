# Java's pages failed with the largest limit

**Found by** an independent tester of clients, on real processes.

**How it showed.** `events(..., Integer.MAX_VALUE, ...)` failed with "The ASK frame can't be read". A limit of 0 gave one event.

**Cause.** The protocol's numbers end one below that, and the client checked nothing.

**Fix.** The lists of events and pairs cap the limit, and refuse one below 1, as HTTP does.

**Test.** `JavaClientTest`.

## A second reading

By reading only: no page, example or Javadoc of 0.4.0 passes a limit below 1, or says what one does.
