# An event's bytes could pass for a record of a damaged journal

**How it showed.** By reading, and then in a test of the journal alone. An entry held 46 bytes that were a valid header at that very offset. After damage to the segment, the start took them for a skip to entry 999,
and so for proof that the lane had committed that much. The node would back no leader below that, and nor would holders that started with it, until an operator took `*.damaged` away.

**Found by.** The independent review of b356b388, in its list of suspects, from reading.

**Cause.** Past damage, records are found by trying every offset, and a header's checksum had no secret in it. Ids in hexadecimal are stored as raw bytes, so a producer that guesses the segment and the offset can probably spell a header. That was not tried through ingest.

**Fix.** Each header's checksum has a random salt, which no client sees (`JournalSalt`). A salt that is lost would take all records with it, so it is kept twice, and either place is enough:
in the name of an empty file, which damage to contents can't reach, and in the segment itself, whose first two headers give it. A start makes the name again if it is missing.
The search for committed entries also steps over the body of each record whose header is sound.

**Test.** In `JournalTest`, `aHeaderThatIsForgedInsideAnEntryIsNotBelievedAfterDamageElsewhere` and `aHeaderThatIsForgedInsideAnEntryIsNotBelievedOnceTheRealOneIsDamaged` fail without the fix.
`eitherPlaceOfTheSaltIsEnough` guards the salt.

**Cost.** The folder's format changes. If `lanes/salt-N` is deleted and the start of the segment is damaged too, none of the segment can be read, and it counts as a lost disk.
At first, if `lanes/synced` was gone as well, the first segment then passed for one torn write, and was cut off without a copy. It is now set aside:
`JournalDamageTest.aJournalWhoseSaltIsLostInBothPlacesIsSetAsideAndNotCutOff`.
