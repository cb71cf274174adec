# After an accepted loss, a healthy node halted as if it had been replaced

**How it showed.** Soon after the record, or when a disk that had been given up came back, a running node exited with "Another process has started under this node's name".

**Found by.** The simulated disasters: 4 of the first 360 seeds.

**Cause.** Each start takes a higher incarnation number than the lane's voters know. The loss had taken all voters that knew the highest. A former holder, or any node's directory of lanes, still knew it, and told the new process later.

**Fix.** Each generation of a lane numbers its incarnations from a higher base (`Incarnation.next`).

**Test.** `FinalsAfterLossTest.aDiskThatTurnsUpAfterItWasGivenUpStopsNoNode`.
