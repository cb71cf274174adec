# With `keep` set and one owner dead, a new Kafka source wrote nothing

**How it showed.** With `keep=15s` and one node of three dead, a source without `tidemark.from` wrote nothing in 45 s. Its task was RUNNING.

**Cause.** The source finds the oldest window by asking for an older one. "Removed" waits 4 s for the dead owner's opinion, and by then
the window that it names had been removed too, again and again.

**Fix.** After two such slow tries the source starts 5 s after the oldest window, and doubles that with each further try, up to 320 s.
This holds only for a source that has no offset and no `tidemark.from`.

**Test.** `SourceStartTest`.

**Cost.** Such a source leaves out those few seconds of the oldest windows, and logs a warning that says which.
