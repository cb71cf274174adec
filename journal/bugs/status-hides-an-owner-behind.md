# `status` named no problem while an owner was a minute behind

**Found by.** An independent tester of the system's limits.

**How it showed.** After a stall one owner's finals were 45 to 54 s old, and `status` said "all 6 nodes ready".

**Cause.** Each node reported its late partitions, but the diagnosis asked only whether some owner of each was on time.

**Fix.** While finals flow, an owner whose own are over 10 s old is named in the incident `owner-behind`, unless another incident names it. It stays `ready`, since it saves events. A stand-in that is still catching up is not named.

**Cost.** None. The survey's format is as it was.

**Test.** `DiagnosisTest.oneOwnerIsFarBehindTheOthersAndStaysReady`.
