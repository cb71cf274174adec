# The simulator refused a right final alert beside another partition's incomplete ones

**How it showed.** Seeds 4100624 and 4101560 at bac896f7: an alert "came unannounced, twice or out of order". Printing the three conditions showed that it was in order, and came once.

**Cause.** The check was wrong. A view that groups by `key` is incomplete by partition, as totals are, and a subscription announces an end if any partition is incomplete there.
In the first seed, partitions 4 to 7 became incomplete one step before 0 to 3. The check demanded that every alert at an announced end be incomplete.

**Fix.** For such views it now holds each partition to what its own owners said. It used to skip announced ends altogether, and now demands every alert of the final partitions there, with the right values.
It also refuses an announcement for which no owner gave a reason.
That holds for all views now. For those that cross partitions, a subscription could have skipped any end by announcing it.
