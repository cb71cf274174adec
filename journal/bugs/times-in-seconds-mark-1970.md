# `import --lacking`, `audit` and `export` took times in seconds for 1970

**How it showed.** `import --lacking` with seconds exited with 0, and made a span of 1970 incomplete. The real gap was left final. `audit` and `export` with such times covered nothing, and passed.

**Found by.** An independent tester of the commands.

**Cause.** `WindowSpan` lacked the check of the unit that the other commands and HTTP have.

**Fix.** It refuses a time that looks like seconds or milliseconds.

**Test.** `ImportTest.nothingIsStoredUntilItIsKnownWhatTheExportLacks`.
