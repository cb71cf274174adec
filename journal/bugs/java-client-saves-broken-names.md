# The Java client made one event of two

**How it showed.** Two ids that ended in different halves of a surrogate pair were both `Saved`, as `a?`, and only one counted.

**Found by.** The independent review of b356b388, with a reproduction on its code.

**Cause.** The client checked only a name's length. UTF-8 encoding then turned the half into `?`, which the node rightly accepts.

**Fix.** The client checks the characters of ids, keys and devices before it encodes them, in `send` and in reads of one key.

**Test.** `JavaClientTest.halfASurrogatePairIsMalformedRatherThanAQuestionMark`.

**Cost.** One pass over each name in `send`, not measured. A read of a key that no event can have is now an error.
