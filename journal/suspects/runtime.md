# Suspects: the process and its runtime

| What was suspected | Verdict | Evidence |
|---|---|---|
| What the engine throws in an HTTP call is swallowed, and the node goes on with half-changed state. | fixed | [http-swallows-engine-failure](../bugs/http-swallows-engine-failure.md) |
| An error that may pass ends a start with 78, on which the documented unit never restarts. | already fixed | [unreadable-lane-file-ends-start-for-good](../bugs/unreadable-lane-file-ends-start-for-good.md) |
| Mappings of spilled tables outlive them, and a store into one can freeze the process. | already fixed | [too-many-mappings](../bugs/too-many-mappings.md). Nothing maps a file any more |
| Each partition that writes at the same moment takes a direct and a heap buffer, which are kept for ever. | fixed | [direct-buffer-for-each-write](../bugs/direct-buffer-for-each-write.md) |
| Each partition that waits for a disk that hangs takes a thread, which can pass systemd's `TasksMax`. | dismissed | There is at most one thread for each worker, and it ends a minute after its last job. The documented unit now sets no limit. Under another limit the node stops with 70, which loses nothing that was saved, and a node whose disk hangs counts as away already |
| While no file can be created, the journal's segment grows without end, and a start holds all of it on the heap. | fixed | [journal-grows-without-inodes](../bugs/journal-grows-without-inodes.md) |
| The launcher takes a JVM's warning for a node's flags, and starts it with none if that JVM fails. | fixed | [launcher-takes-warning-for-flags](../bugs/launcher-takes-warning-for-flags.md) |
| `addresses` and `REMOVED` get the umask's mode, and not 600. | fixed | [files-readable-by-others](../bugs/files-readable-by-others.md) |
