# A query for a page of no raised keys halted its owner

**Found by.** The fuzzer's target `live-queries`, at 9c09d5abb.

**Cause.** HTTP checks `limit`, but the binary protocol and the peers' passed any number on. With 0, `RaisedLists` took every key off the page, and then asked for its last one.
So any reader could stop an owner of a view that had a raised key.

**Fix.** An owner answers `invalid` unless the limit is from 1 to 10,000. `ViewStoriesTest` asks for both ends.

**Since then** a run of `live-queries` has finished its 10,000 inputs with no finding, and a read that meets a bug [fails alone](../what-halts-a-node.md).
