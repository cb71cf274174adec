# On some seeds, lanes move more than two stories allow

**Open.** It was not traced, and no fix was tried. No answer was wrong.

**How it shows.** While all six simulated nodes were starved alike, lanes changed holders in two of seven seeds, though no other node could do better.
And in one of five seeds, a returning region got five seats back within a second, where `SlowStartTest` allows four.

**Found by.** The simulation, when we asked why [an unrelated fix](copy-on-xfs-spoils-the-markers.md) had failed both stories. Each runs a single seed, on which it passes. Any new job on a simulated disk shifts their delays, and may fail them.

**Test.** `ImpairedFinalsTest.norDoesStarvingAllNodesWithAnyOtherSeed` is expected to fail. The second case has none.
