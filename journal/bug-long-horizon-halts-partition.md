# A partition halts when two horizons need over 2,097,152 pages

Open. It was found by reading, and has been run on a partition's pages alone, not on a whole node.

**How it shows.** The owner fails with "Two horizons of one partition need over 2097152 pages". The other owners have the same events, and a replay comes to the same point.
Each window with an event takes a page, and a page has at most 1,024 events. So it takes a horizon of about a million windows that all have events, such as `window=10ms` with `horizon=3h`,
or about two billion events of one partition in two horizons: 12,000 a second with `horizon=1d`.

**Cause.** A copy is named by a locator of 32 bits, of which 21 tell the live pages apart (`PagePool`). Pages stay live for two horizons, to recognize repeats. The settings are not checked against that.

**What was tried.** Nothing. Refusing such settings would cover the short windows, but not the high rate.

**Test.** `PagePoolTest`, an expected failure.
