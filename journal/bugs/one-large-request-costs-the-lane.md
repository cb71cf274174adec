# One large request got `unknown` from an idle cluster

**Found by.** An independent tester of heavy loads.

**How it showed.** Three nodes shared four cores. Of six requests of 31 MB, sent one at a time, two got `unknown`. The same events in twenty requests were all saved.

**Cause.** The request became one entry. While that is built, sent and synced, the lane's followers hear nothing else, and they wait only a few hundred milliseconds for their leader.

**Fix, test and cost.** Those of [the same requests in a small heap](large-requests-exhaust-heap.md): a body is saved in entries of about 1 MB.
