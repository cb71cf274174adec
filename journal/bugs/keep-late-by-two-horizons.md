# `keep` is late by two horizons

**How it shows.** One node ran with `keep=10s horizon=10m`. It still served a window 321 s after its final, where P73 allows 3% and three minutes more than `keep`. No fault is needed, and no answer is wrong.
Both the 410 and the deletion of files come late by twice the sum of `horizon`, `max_uncertainty`, `within` and `window`. That is 63 s by default, 20 minutes there, and two days with `horizon=1d`.

**Found by.** A tester who attacked the core, and read the code first. Reads were tried, and the lag of the files is known from the code.

**Cause.** `Retention` takes `Settings.recomputeMicros` off the time that `keep` has passed, and gives the one result to the lanes and to the owner.

**Fix.** The promise was wrong, and the guarantees now state the margin. The files can't go sooner. To compute the oldest kept window again, or to audit it, takes the lanes' events of that much earlier, and a resend is checked against two horizons of the archive.
The 410 could come sooner, if the owner were given the time without the margin. That was thought through, and not built. A look-up with `sent` searches a horizon each way, and gives 410 if it needs a removed window.
With a `keep` that is short beside `horizon`, recent events could then not be looked up, and the Kafka sink would make dead letters of records that it can judge today. It would free no events from the lanes either.

**Test.** `KeepLagTest` holds the 410 to `keep` plus the margin from both sides, with three horizons.
