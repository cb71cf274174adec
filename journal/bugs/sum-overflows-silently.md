# A sum that passed 64 bits was given as a final, negative total

**How it showed.** 92,274,688 authorizations of the largest amount, for one key in one long window, had a final sum of -9219275273801826304. Nothing was refused or logged.

**Found by.** The independent review of b356b388, with a reproduction on its code.

**Cause.** `WindowTotals` added in a `long` that wrapped, and so did the audit. No format could say more.

**Fix.** `WindowTotals` notes each carry out of a sum or a bound, so they stay exact in any order and when a copy is taken out again. Results carry the whole number: its zigzag
is simply longer, and equal totals still have equal bytes, which the owners' digests need. JSON, the commands and the audit give every digit.
In Java, `Totals` has `exact` methods, and the `long` ones throw for a sum that does not fit. The Kafka connector's schema has 64 bits, so it writes an error record for
that key and window, and goes on. The web page, whose numbers are rounded, says "about".

**Tests.** `WindowTotalsTest`, `ResultJsonTest`, `ResultCalculatorTest` and `ResultRecordsTest`.

**Cost.** A test for overflow with each event, a look at the lengths of each result's sums when it is read, and `BigInteger`s in the audit; none of them was timed.
Stored and sent results may hold numbers of up to 19 bytes, so the data format's version was raised. Results that fit in 64 bits have the same bytes as before.
