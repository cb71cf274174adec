# An `unknown` receipt did not say which `sent` to use

**How it showed.** `send` saved an event, lost the receipt, and could reach no node for a minute. Its `unknown` said to send the event again "with the same
'sent'", and never said what that was. The look-up denied the event, the resend got a new `sent`, and 1,200 cents counted as 2,400.

**Found by.** The independent review of b356b388, with a reproduction on its code.

**Cause.** The Java client set `sent` on a private copy of the event. `send` had no way to set it for a whole file.

**Fix.** `Receipt.Unknown` has `sent()`, which the client fills in for each event, and names in the detail. `send --json` prints it as `sent`.
`send --sent TIME` gives that time to the lines that have none, and a run that has given any line a time ends by printing the one to use. That is the time
of its first such line, because a later one could be over two horizons after the first lines' copies. A repeat within a horizon of it counts once, and a later one is refused.
A file that is sent again without `--sent` still holds new events as far as any node can tell, and `send --help` says so.

**Tests.** `BatchOutcomesTest.eachUnknownGivesBackTheSentOfItsOwnEvent`, `ReceiptJsonTest` and `CommandsTest.sendSaysHowToRepeatItsInputAndALateRepeatIsRefused`.

**Cost.** The record `Receipt.Unknown` has one more component, and `send` prints one more line. Nothing changed on the wire.
