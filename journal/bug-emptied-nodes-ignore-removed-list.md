# Emptied nodes founded the cluster anew, though their file listed a removed node

See [bug-emptied-lane-is-founded-again.md](bug-emptied-lane-is-founded-again.md).
