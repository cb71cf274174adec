# After one shortage of memory, short windows never got running totals again

**How it showed.** With `window=10ms` and stamps of 50 ms, an owner that had once dropped totals went on counting every window from its pages, with all of its budget free.
Totals were then final only together with their pairs, and provisional results came late. No answer was wrong.

**Found by.** Reading `OpenWindows`, and then a test. The test that totals come back had only stamps without a width.

**Cause.** The windows without totals are one range. A stamp that met an empty window in that range added all the rest of its windows to it. So under steady traffic the range stayed ahead of the events.

**Fix.** A stamp steps over the range as it is, and adds to it only while there is no room.

**Test.** `ManyOpenWindowsTest.theyAlsoDoIfStampsAreSeveralWindowsWide`.
