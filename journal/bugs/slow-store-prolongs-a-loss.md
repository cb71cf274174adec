# A slow cold store keeps all nodes standing still for long while a loss is recorded

**Open.** No fix was tried, and it has no test yet.

**How it shows.** Finals had not resumed 30 s after a loss was accepted. In a copy of the simulation with a longer limit they did after 35 s, and nothing else failed.

**Found by.** The simulation, with `--seeds 414 --disasters --cold` at 6e567325.

**Cause.** The nodes stand still while the store is read, and each listing took up to 10 s.

**Not tried yet.** Reading the store before the nodes stop, or with more requests at once.
