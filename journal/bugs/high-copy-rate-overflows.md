# A very high `copy_mb_per_s` stopped a node that copied

**How it showed.** With 16,777,216 the throttle divided by zero.

**Found by.** The independent review of b356b388, in its list of suspects, from reading.

**Cause.** The rate was multiplied by a megabyte before it was divided by one, and overflowed.

**Fix.** It is divided first.

**Test.** `HistoryTest.historyIsCopiedHoweverHighTheThrottleIsSet` fails without the fix.

**Cost.** Nothing.
