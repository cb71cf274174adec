# `restore --cold` did not end if `keep` had removed anything from the store

A new holder begins with one gap, from the lane's start. It left to the store what that had, and waited for the rest. No peer remembered the removal, and its own `keep` needs running time, which had started again.
So no node would be whole for as long as `keep`, and windows that needed the lanes waited too. That is every cluster older than its `keep`.

A node now gives up a gap at a series' start if no node offers any of it, and the store's manifest says that `keep` has passed it.
The simulator's `keep` is seconds, which hid this until seed 831 of `simulate --cold --disasters`. `ColdSyncTest` covers it.

That missed a store whose first kept position is a hole: the gap then reaches beyond the removal, and none of it was given up. The removed part now is.
