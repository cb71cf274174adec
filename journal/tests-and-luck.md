# Tests and luck

**Problem.** A test that nearly always passed failed in CI ([bugs.md](bugs.md)). Which others could?
We read each test that uses real time, processes, ports or random seeds, and then ran them under
each of the conditions below.

| condition | what failed |
|---|---|
| Five to eight suites at once on eight cores | Nothing |
| `AuditTest` begun at six moments around the end of a minute, where finals change files | Nothing |
| 16,380 random tries of the owner's properties; 200,000 of the reader's; 500,000 of the ids' | Nothing |
| All processes stopped together for up to 1.2 s, every few seconds | Nothing |
| Every sync held for up to 1.2 s, every 5 s | Nothing |
| Some processes stopped for up to 1.2 s, every few seconds | The Java client's test of holds, in 2 runs of 3 |
| Every sync held for up to 3.6 s, every 11 s | Tests that place holds or expect `saved`, in 4 runs of 4 |

**The hold.** A node that is silent for 400 ms loses its lane, and its holds with it, as it should. The
test now asks a node that shares its process with a majority. It then passed 37 runs of 37 under the same stops.

**The pause.** Under the same stops, a node that the client's test had paused answered once.
Our own stopping may have woken it. But `pause` also returned before its signal had taken effect, so now it waits.

**The slow disk is left as it is.** After 3 s without a commit a leader steps down, which is right too. To
allow for it, tests of a quiet cluster would have to accept refusals and try again, and would no longer notice
a node that refuses for no reason. So the tests need a disk that syncs within 3 s. Beside these runs, the slowest of 20,755 real syncs took 0.11 s.

**Found by reading, and never seen to fail.**

- `PeerRig` drew each port at random, and could give one to two nodes.
- `check/` could signal a process that had just ended, and stop with an exception.
- `check/` waited for a final at one node, and then expected it at once from another.
- The fuzzer asked a thread pool whether it was idle, but a pool's counts miss a job that is being taken.

**Time.** On two cores, the optimising compiler made the simulator's tests slower: 142 s against 118 s, in one
run of each. Running modules side by side was not tried, since two could choose the same free ports. Instead
a plant may name the seed at which its search begins, and the client's tests no longer wait for a live node to end.
