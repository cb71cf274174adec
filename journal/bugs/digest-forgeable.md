# A producer can give two lists of pairs one digest

No count or sum is affected.

**Found by.** Reading, and then a test.

**How it showed.** From 16,384 ids, two sets with no id in common and the same digest were chosen in under a second.

**Cause.** A digest is a 64-bit sum of public hashes.

**Why the digest stays.** 0.2.0 promises the same digests after an upgrade, a restore and an import, so the function can't change.
Nor would another of 64 bits do: about 2^32 tries give a collision, unless it has a secret, which an import into a new cluster would lack. [Checkpoints](../../docs/reference/audit.md#checkpoints) use SHA-256, and guard against forgery.

**Fix.** The documents call it a checksum, and a list has a SHA-256 of its deciding events, which the node that is asked computes from the lists of events. Storing one with every final would cost each event a sort and a hash.
Hashing the pairs themselves would take billions of steps for a busy key. The hash waits until the neighbouring windows are final, and so rests on no provisional list.

**What is open.** Owners compare their finals by the checksum, so chosen ids could hide a difference between two lists of pairs from that alarm. It takes another bug to make such a difference, and the audit would find it. `ChosenIdsTest.chosenIdsCanHideNoDifferenceBetweenOwners` is expected to fail.

**Tests.** `ChosenIdsTest.twoListsOfPairsWithOneChecksumHaveTwoHashes`, and `CommandsTest.aListOfPairsHasTheSha256OfTheEventsThatDecideIt`.
