# A client that hung up during an accepted loss halted its node

**Found by** `check/run --trial gone`, at dd965fbc. One of six nodes stopped with "End size 9 is less than fixed size 10" as it restarted into the record, and finals waited for it.

**Cause.** The restart streamed Netty's group of client connections. A set's stream takes its size first, and a connection closed on another thread meanwhile.

**Fix.** It streams a copy.

**Test.** Only that trial, which hits the race by chance. The simulator has no Netty.
