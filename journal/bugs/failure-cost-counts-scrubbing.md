# `FailureCostTest` measured the phase of the scrubbers

The test was wrong, and was replaced.

**How it showed.** A lost node cost 66 MB at 24 nodes and 105 MB at 72, which is over the limit of 1.5 times. At 95de744a it had been 68 and 95.

**Found by.** `FailureCostTest` itself, by failing.

**Cause.** The test takes the bytes of a fault, less those of a short calm phase, scaled to the same length. The scrubbers read in bursts, and one falls into that phase. So a rate that is far too high was taken off:
450 of 713 MB at 24 nodes, and 1,331 of 2,593 at 72. Any change moves the bursts, and the rest with them. The small cluster had also become 3% cheaper. Without the scrubbers' reads, the cost had not moved:

| MB for each lost node | 24 nodes | 72 nodes | Growth |
|---|---|---|---|
| 95de744a | 184 | 215 | 1.17 |
| When the test failed | 178 | 216 | 1.21 |

**Fix.** The simulated disk counts the scrubbers' reads apart. The test holds the other bytes to 1.3 times, in place of 1.5, since less is taken off them. It holds what each node scrubs during the fault to the same limit.
A second reader found that weaker than before in two ways, so it also caps the calm scrubbing, and all bytes with the scrubbing, at what the old test allowed.
Its sizes, load, seed and times are unchanged. `disk_read_mb` of a measured run no longer includes scrubbing.

**Cost.** Nothing in the product.
