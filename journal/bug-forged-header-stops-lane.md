# An event's bytes can pass for a record of a damaged journal

Partly fixed.

**How it showed.** By reading, and then in a test of the journal alone. An entry held 46 bytes that were a valid header at that very offset. After damage to the segment, the start took them for a skip to entry 999,
and so for proof that the lane had committed that much. The node would back no leader below that, and nor would holders that started with it, until an operator took `*.damaged` away.

**Cause.** Past damage, records are found by trying every offset, and a header's checksum has no secret in it. Ids in hexadecimal are stored as raw bytes, so a producer that guesses the segment and the offset can probably spell a header. That was not tried through ingest.

**Fix.** The search for committed entries now steps over the body of each record whose header is sound, as the search for entries to take back already did. Damage elsewhere in the segment no longer brings a forged header to light.

**Test.** `JournalTest.aHeaderThatIsForgedInsideAnEntryIsNotBelievedAfterDamageElsewhere`.

**Cost.** Nothing.

**What is left.** If the header of that very entry is damaged or torn, its body is still searched, and a forged record in it is believed. The check whether a later write follows a fault also still tries every offset.
Closing that needs a secret in each checksum, kept where no damage can take it, or all records would go with it. That was not tried.
`JournalTest.aHeaderThatIsForgedInsideAnEntryIsNotBelievedOnceTheRealOneIsDamaged` shows it, as an expected failure.
