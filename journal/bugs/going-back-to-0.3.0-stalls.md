# The manual's way back to 0.3.0 ended in a stall

**Found by.** An independent tester of operators' tools, at a7b1cbc49.

**How it showed.** After the steps of "Going back", 0.3.0 called every folder an old copy, and its `adopt` refused.

**Cause.** The manual had the notes and marks deleted only for earlier releases. 0.3.0 reads them too, and the new release had moved them on. `check/upgrade.py` deletes them for every release, so it passed.

**Fix.** The step is for every release. On real processes that brings back 0.3.0, and 0.4.0 with `recover moved`.

**Test.** `way_back` in `check/upgrade.py` takes the steps that the manual now has. No test reads the manual's text.
It had still run `adopt` before the start, and for 0.4.0 had left out `recover moved`, `mark_dir` and the store. It now takes each step in the manual's order.
