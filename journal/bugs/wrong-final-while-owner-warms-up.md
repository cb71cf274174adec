# A final changed while an owner fetched its last two horizons again

The cause, the fix and the tests are those of [wrong-final-while-warming-up](wrong-final-while-warming-up.md).

**Found by.** The independent review of b356b388, with a reproduction on its code.
