# A restored holder voted without hearing from anybody

**How it showed.** Two of three disks were lost, and the survivor was backed up while `--accept-loss` waited for the other two machines.
Long after all were whole, it was restored from that backup while one peer was cut off. The lane split: the three finals of a saved event's window were 0, 1200 and 0.
If the node had restarted twice since the backup, it took itself for replaced and exited with 78.

**Found by.** The independent review of b356b388, with a reproduction on its code.

**Cause.** A starting voter waits for all other voters that are not gone. The backup showed both as gone, so it claimed and was admitted without a message, and with no floor.

**Fix.** Those that it has heard must also be a quorum together with it. Any of them knows that the marks have ended. The model was changed first: it now has a
search that restores a backup from during a forced change, and finds the bug with `WITHOUT_HEARING_SOME`.

**Test.** `BackupDuringForceTest`, and the plant `restored-holder-hears-nobody`. The simulation now restores such backups too, and found the plant at seed 1325.

**Cost.** Nothing. A lane with a majority gone could elect nobody before, either.
