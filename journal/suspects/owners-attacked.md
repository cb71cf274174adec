# Suspects: an attack on the owners' memory fixes

| What was suspected | Verdict | Evidence |
|---|---|---|
| `keep` deletes a file during a look-up's search, and the owner answers 410 for an event that it still keeps | fixed | [keep-during-search-gives-410](../bug-keep-during-search-gives-410.md) |
