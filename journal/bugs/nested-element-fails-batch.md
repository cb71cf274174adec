# One deeply nested element failed its whole batch

**How it showed.** A batch with an element that was nested over 1,000 deep got a 400, and its good events were not saved.

**Found by.** The independent review of b356b388, in its list of suspects: it had seen this, but kept no reproduction.

**Cause.** The parser limits the depth, since each level takes memory, and can't go on after that.

**Fix.** What lies over 100 deep in such a body is blanked out, and the body is read again. The element is refused as any other with a nested value. A body that is not in UTF-8 still gets the 400.

**Test.** `IngestTest.aDeeplyNestedElementSpoilsOnlyItself`.

**Cost.** Such a body is parsed, and charged, up to twice.
