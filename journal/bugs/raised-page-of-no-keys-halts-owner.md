# A query for a page of no raised keys halts its owner

**Open.** Found by the fuzzer's target `live-queries`, at 9c09d5abb. HTTP checks `limit`, but the binary protocol passes any number on. With 0, `RaisedLists` takes every key off the page, and then asks for its last one.
