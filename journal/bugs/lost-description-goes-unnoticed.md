# A store that had lost its description counted as healthy

Found by an independent tester of the cold store, on real processes.

**Seen.** `stored_before` went on rising with no problem, but `restore --cold` and `audit --cold` exited with 1.

**Cause.** Each process wrote the description once, and never looked again.

**Fix.** Each upload reads the description before it writes its manifest, and replaces one that is missing or damaged.

**Tests.** `ColdLossTest.aDescriptionThatIsLostOrDamagedIsWrittenAgain`.

**Cost.** One more request for each upload.
