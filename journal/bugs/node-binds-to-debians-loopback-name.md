# A node listened only at the 127.0.1.1 that Debian gives its own name

**Found by.** An independent tester of assumptions about outside software, at a7b1cbc49.

**How it showed.** Three nodes logged that they served at their public names, and `found` got "Connection refused".

**Cause.** A node bound to whatever its name meant on its own machine, and logged only the name.

**Fix.** A node or gateway that may be reached from outside, and has no `listen`, binds to all addresses if its name resolves to loopback while another member's does not. An IP address or `localhost` is taken as written. The log says what was bound.

Binding to all addresses for every such name was rejected. Several nodes on one machine may have loopback names and share a port, and a cluster that was meant to be local would be opened.

**What is left.** A cluster on one machine gives no such sign, and nor does one whose other names don't resolve yet. It needs `listen`, as [the deployment reference](../../docs/reference/deployment.md) says.

**Test.** `MachineTest`, with a table for a resolver. The tester's case has all names on loopback, so it sees only the log's new line. No run on separate machines was made.

## A second reading

A real node was started in a network namespace. With credentials it listened on all addresses, and without them on 127.0.1.1. With `--insecure` it listened on all, [which is now fixed](insecure-node-opens-all-addresses.md).
