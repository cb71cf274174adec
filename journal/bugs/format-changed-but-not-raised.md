# The formats changed, but their versions did not

**How it showed.** A cluster of ae74d5b2 had accepted a loss, and its folders were started with ce9d6db2. The nodes changed 8 to 12 files, and then stopped with "The message ends early", as did the audit.
P31 promises a refusal that names the format and changes nothing. Nothing was lost: the older build started the folders again. Old and new nodes also accepted each other as peers, and one dropped a message that it could not read.

**Found by.** A tester, on real processes.

**Cause.** 7aaf9ab8 made the configuration of a forced lane 8 bytes longer, and other fixes added messages. Neither version was raised, since neither had been released.

**Fix.** `Disk.FORMAT_VERSION` became 7, and `PeerHello.FORMAT` 6. [It happened again.](format-changed-again-but-not-raised.md)

**Test.** `JournalTest.aFolderOfAnEarlierFormatIsRefusedUntouched`. No test notices a change of format whose version was not raised.

**Cost.** Every folder of format 6 is refused, even one that could be read, and there is no migration. Nodes of the two builds refuse each other.
