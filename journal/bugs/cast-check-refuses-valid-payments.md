# A check for casts refused valid payments

**How it showed.** With any `Cast$Value`, even `id:string`, 14 and 17 of 10,000 valid records were `malformed` in two runs, and finals lacked them. Their amounts were `Decimal`s or zero-padded strings.

**Found by.** An independent tester of the Kafka sink.

**Cause.** The check of 93367c6b did not recognize those spellings, and then tried every cast of every number in the record. The low byte of the id 7000163 is 99, so that amount looked cut.

**Fix.** The check was undone before any release had it. So [sink-amount-check-has-gaps](sink-amount-check-has-gaps.md) is open.

**Test.** `TransformsTest.anAmountThatEqualsTheLowByteOfAnotherNumberIsNoDeadLetter`. It was not run with the check in place.
