# At a slow pace, a healthy cluster could not deny an event

**How it showed.** With `pace=10`, and 400 ms more on each message, finals flowed but a look-up of an absent event gave 503. With no such delay its 404 took 1.86 s of the 2 s allowed.

**Found by.** The simulator, after a reading of the fix of [wrong-clocks-deny-saved-event](wrong-clocks-deny-saved-event.md).

**Cause.** A barrier waits for ticks and heartbeats, which `pace` stretches. The owner's wait for it was always 2 s.

**Fix.** The owner, and whoever asks it, wait 0.4 s longer for each step of `pace` above 1. Stretching all of the 2 s would outlast the 8 s for which the commands wait.

**Test.** `SlowLookUpsTest`. At a pace of 1, with 200 ms more on each message, a 404 takes 1.1 s.

**Cost.** At a pace of 10, the 503 of a stalled cluster takes up to 3.6 s longer. Links that are slower still give 503.
