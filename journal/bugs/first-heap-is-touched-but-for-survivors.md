# The first heap was touched, except where the collector copies to

**How it showed.** On 30 fresh machines, ordinary nodes paused for 50 to 155 ms in their first two collections, and again when about 600 MB were old.

**Found by.** Comparing the collectors' logs of two long runs. Twelve nodes had 28 pauses over 80 ms with 74925a52, and 12 with bac896f7.

**Cause.** The program touched the lowest 45% of the heap with one array, and the highest 40% with small ones. G1 puts survivors just below the young objects, and old ones grow up into the same gap.
The top never needed touching: the program gets there first, outside any pause.

**Fix.** One array fills the lowest 80%, and one full collection of the empty heap drops it. Resident memory shows that it stays touched on Java 17 and 25. The pauses can only be seen on fresh machines, and were not measured again.

**Failed:** an array of the whole heap's size. G1 put it into new regions and gave those back, which left 72 MB resident.
