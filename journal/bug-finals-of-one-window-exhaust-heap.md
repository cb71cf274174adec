# The finals of one window can run a partition's owners out of memory

Open.

**How it shows.** One node with one partition and 1,500 MB of heap was sent ten million keys of 64 characters for one window, which is ten times the input of [large-finals-never-copied](bug-large-finals-never-copied.md).
It ran out of memory before the window was final, and again 51 s after a new start.

**Cause.** One partition's finals of one window are one array, of about 30 bytes and the name for each key: when they are counted, in the archive's record, and in an answer. It is copied a few times on the way.
A read of a stored window loads all of it, even for one key, and is not charged for that. An answer of over 128 MB can't be sent to another node, so a subscription to all keys ends there with "Ask for fewer keys".

**What was tried.** Nothing was built. A window would have to be stored and sent in several blocks, which changes the archive, the answers, and how a subscriber keeps its place.

**Test.** `OwnerMemoryTest.theFinalsOfOneWindowAreNeverOnTheHeapAllAtOnce`, an expected failure.
