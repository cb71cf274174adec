# After an accepted loss, lost history was read as final zeros

**How it showed.** One of four nodes was restarted, so the fourth stood in for its lane for some seconds. Much later the lane's three holders lost their disks.
After `--accept-loss`, all windows since the restart were final with sum 0, where 503 is promised. The command also named a time "until 1970-01-01".

**Found by.** A tester, on real processes.

**The cause.** A forced lane's past was noted as lost only if it kept no entry at all. The former stand-in still knew a committed number, so all after it counted as
the lane's newest events, and was computed again without them. A surviving voter that had been down, or lagged, did the same. The year 1970 was the end of a range of entries without events.

**The fix.** The forced configuration names the lost windows (`Lane.Loss.windows`): from [the best survivor's frontier](loss-withholds-windows-before-it.md) up to where finals are known to have come.
If the lost nodes were a quorum of every lane, they may have run alone, so the windows go on at least until the forcer started. They join `LostHistory`, so no gap is filled there, and they outlast a further forced change.
Every feed carries them too, so an owner has them before the frontier passes them, and leaves a gap. It is not the mark that `keep` uses, which would
also cost the next two horizons, and with them events that are saved after the loss. The command says of entries without events that they had none.

**What was left.** How far finals have come is known from gossip, which [a survivor that was cut off](cut-off-survivor-gives-final-zeros.md) has not heard.
[The last few finals](last-finals-change-after-loss.md) can still change.

**The tests.** `GoneDisksTest`: `aFormerStandInDoesNotVouchForWhatALaneSavedLater`, `aVoterThatWasDownDoesNotVouchForWhatWasSavedMeanwhile` and
`aVoterThatLagsDoesNotVouchForWindowsThatWereFinal`. `EventsAtRiskTest`.

**The cost.** A lost window that no surviving owner had computed gives 503 for good, also for keys whose events were in other lanes. If a cluster of three loses two disks while all are down, that includes the time without power and the two or three windows before it: the survivor can't tell that the others were down too.
A lane's configuration, its hello and a stream's mark each have a new field, in the disk and peer formats. After such a loss, the marks of that lane and its row are 17 bytes longer for good.
