# The simulator expected a view from a node that knew of its end

**How it showed.** Seeds 77000144, and 77100035 with `--disasters`, at b66c62042: an owner said that a view "had been replaced or dropped by then", though the cluster still had it.

**Cause.** The check was wrong. In both seeds three nodes were cut off and given up. They had accepted a statement that replaced the view, and no survivor knew it, so the loss took it away.
The three still ran, and refused windows after the view's end, as they had before the loss. The manual allows a loss to lose such a statement. The check judged every node by the survivors' statements.

**Fix.** A node that has a statement which was given up is judged by its own statements, and must still answer for every window that those leave to the view. All other nodes are judged as before.
