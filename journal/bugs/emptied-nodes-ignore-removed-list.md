# Emptied nodes founded the cluster anew, though their file listed a removed node

See [emptied-lane-is-founded-again.md](emptied-lane-is-founded-again.md).

**Found by.** The independent review of b356b388, with a reproduction on its code.
