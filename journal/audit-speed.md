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
