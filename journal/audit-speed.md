# The audit's speed

**Problem.** A day at two million events a second is 173,000 million events. For 100 cores to replay it in an hour, each must do 500,000 a second.
[The first audit](audit.md) sorted every event four times, and once more for each owner, as objects with strings. It also wrote all history to scratch files before it replayed any.

## Options

| For | Option | Outcome |
|---|---|---|
| repeats | A table of two horizons' ids, as owners have | Not built: 2 GB or more at that rate, and it grows with the rate |
| | **Two Bloom filters, "seen" and "seen again", and the old sort for just the doubtful copies** | Exact with any memory. A full filter only sends more copies to the sort |
| counting | A window in arrays, and a slow path for large ones | Not built: two ways to count, in the code that must be plain enough to trust |
| | **A hash table that gathers a key's events, in front of one sort** | One way. The sort gets a row for each key and window, and not for each event |
| stored events | **A sum of keyed universal hashes for each window, and the old sort only if sums differ** | We had turned sums down since they can't name the event. They need not |
| scratch | Independent audits of short spans | Not built: each reads two horizons twice, and no length suits both idle and busy times |
| | **Lanes that stay open, read abreast, and rounds that end by bytes** | The last two horizons are carried over, and so is the copy that counts for each chain of repeats |

## Measurements

11.7 million events of `everyday.json` on six nodes, audited on four cores of a busy machine. The CPU time includes the JVM's start and its compiler.

| Source | Code | CPU s | Events for each CPU second |
|---|---|---|---|
| the cold store: one copy | 62e9deaa | 54.4 | 214,000 |
| | this design, with the JVM's defaults | 19.7 | 590,000 |
| | with the launcher's flags, three runs | 19.6, 20.6, 24.2 | 480,000 to 600,000 |
| | the same in a heap of 200 MB | 21.0 | 560,000 |
| folders: three copies | with the parallel collector | 28.3 | 410,000 |
| | and `FreqInlineSize=60`, as in the launcher | 20.8 | 560,000 |
| running nodes: three copies | the launcher's flags | 21.7 | 540,000 |
| | `--part 1/4`, by partitions | 11.4 | |

Runs differ by a fifth with the machine's other work, which is why one copy looks no cheaper than three. The four changes were timed only together.
A profile of the folders under the JVM's defaults gave the compiler 26%, the owners' stored events and finals 31%, lanes 12%, the filter and the groups 13%, and counting 11%.

**Roofline.** Hashing and checking 40 bytes takes about 30 ns, and we take 1,800. The next steps would be to unpack equal owners' finals once, and to take fingerprints without building rows.
A partition is replayed on one core, so a merchant with a fifth of the events limits a process to about five cores. Parts by time get round that.

**Not measured:** the latency of finals while `audit --url` runs, a history of hours at full rate, and links with real round trips.

## Waiting for a slow source

On separate machines, `audit --cold` of 78 million copies took 204 s on three cores, of which 120 s were waits for one read of 2 MB after another. `checkpoint --url` took 85 s for 30 lanes.
Both had been timed only on loopback and local folders, where a thread for each core is enough.

| Change | Gain |
|---|---|
| A reader of the cold store has up to six stretches of its piece on their way, as far as a sixth of the heap has room. Nodes don't read ahead | 22.7 s to 13.3 s for 7 million copies, with the same 409 requests. One run each, on four busy cores, against a mock of S3 with 30 ms and 20 MB/s for each request |
| With `--url`, up to 128 lanes' ends are read side by side | Not timed with delays. A lane's copies are still asked in turn |
| The views' pass drops signals as it reads them, if no view takes any | Not timed by itself. With it, `workloads/rules.sql` over those copies took 31 CPU s |
