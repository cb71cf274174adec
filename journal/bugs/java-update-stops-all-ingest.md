# An update of Java beneath running nodes made all of them refuse events

**Found by.** An independent tester of assumptions about outside software, at a7b1cbc49.

**How it showed.** Debian's runtime was replaced in place. Stamps widened by 0.4 ms a second, until every node said `clock-untrusted`.

**Cause.** A node started `chronyc` each second. Java does that through a program of its runtime, which refuses a JVM of another version.

**Options.** `launchMechanism=FORK` copies the page tables of the whole heap each second. `VFORK` is deprecated in Java 25. Speaking chronyd's protocol would mean keeping a copy of a format that it does not document, and would pass over a `chronyc` that an operator has wrapped.

**Fix.** One shell is started with the node, and runs `chronyc` and `chronyd -p` for it (`CommandShell`), each with a limit of 10 s. If that shell is killed after an update, the node needs a restart.

**Test.** `CommandShellTest`.

## A second reading

On a real node, a shell that was killed was replaced, a chronyd that was paused for 12 s did no harm, and no shell outlived a node that got SIGKILL. [A paused shell](paused-shell-ends-the-clocks-bound.md) ended all polls.
