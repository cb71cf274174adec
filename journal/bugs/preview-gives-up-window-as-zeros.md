# A window was read as zeros at the moment when a preview gave it up

**How it showed.** Under a hold, with little memory, polls of the preview's oldest window gave a count of 7, then a provisional 0, and then 503. The final was 7.

**Found by.** A tester who attacked the fix of stall-exact-shard-counts-resend, which had taken away a margin that hid this.

**Cause.** The preview checked that it had the window, and then passed its newest events on to the shard, with the word to give that window up. The query came after them.

**Fix.** It checks again when the answer comes (`ProvisionalPreview.ask`).

**Test.** `PreviewRepeatsTest.aWindowThatIsGivenUpAsItIsReadIsNotZeros`.

**Cost.** None.
