# The promise check demanded finals that an accepted loss must withhold

**How it showed.** The trial `stalls` could not pass: "The mended cluster has no answer for window ...". Its subscribers asked for the same lost windows again and again.

**Found by.** Running that trial while [last-finals-change-after-loss](last-finals-change-after-loss.md) was worked on.

**Cause.** The check was wrong. It knows that the surviving holder has every event, and demanded a final for every window. The cluster can't tell that run from one in which
[the survivor was cut off](cut-off-survivor-gives-final-zeros.md), so it has withheld the empty windows of the stall since that fix. The trial had not been run again.

**Fix.** The fault notes the windows that the command named, up to its end. Promises 12, 14, 15, 24 and 64 allow a 503, a `lost` or the audit's finding only there, and only if no event of the window, or of the key that was read, lies in it.
All owners of a key must then say 503. Subscribers go on after lost windows. Every saved event must be in every answer, as before.

**Loosened later, for another reason.** Commit 881f0df1 let 12, 13, 14, 15, 24, 27 and 64 excuse withheld windows that do hold events, shortly before the named times.
It loosened the check because [the system now withholds more](final-pairs-change-before-named-times.md), not because the check was wrong. By P80 the check was right to fail there,
until [the command named those times](refusal-omits-withheld-times.md).

**Test.** `check/run --trial stalls`.

**Cost.** None to the system.
