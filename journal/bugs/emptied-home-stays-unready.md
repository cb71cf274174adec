# An emptied node can stay unready after many overlapping faults

**Open.** Found by `simulate --seeds 4504223`.

After some twenty overlapping failures among six overloaded nodes, one returns with an empty disk. It catches up and computes its keys, and its lane begins to take it back as a holder.
But 26 s later it still does not lead that lane, so it sends producers to other nodes. Finals go on, and no answer was wrong. We have not found the cause.
