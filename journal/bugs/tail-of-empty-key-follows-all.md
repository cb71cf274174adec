# `tail ""` followed all keys

**How it showed.** `tidemark tail "$KEY"`, with that variable unset, gave every merchant's results.

**Found by.** A tester.

**Cause.** A node takes an empty parameter for none, and no key means all.

**Fix.** `tail` refuses an empty key. HTTP is unchanged.

**Test.** `TailCommandTest.anEmptyKeyDoesNotMeanAllKeys`.

**Cost.** Nothing.
