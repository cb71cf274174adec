# The launcher took a JVM's warning for a node's flags

**How it showed.** If the JVM that works out the flags printed a warning first, `tidemark node` passed that on as flags. If it failed, the node started with none, and so without its heap and its exit on running out.

**Found by.** The independent review of b356b388, in its list of suspects, from reading.

**Cause.** The script took the first line, and ignored the exit code.

**Fix.** It picks the line with the flags. Without one it says why, and exits with 75.

**Test.** `LauncherTest`.

**Cost.** Nothing.
