# The simulator refused a right final alert beside another partition's incomplete ones

**How it showed.** Seeds 4100624 and 4101560 at bac896f7: an alert "came unannounced, twice or out of order". Printing the three conditions showed that it was in order, and came once.

**Cause.** The check was wrong. A view that groups by `key` is incomplete by partition, as totals are, and a subscription announces an end if any partition is incomplete there.
In the first seed, partitions 4 to 7 became incomplete one step before 0 to 3. The check demanded that every alert at an announced end be incomplete.

**Fix.** For such views it now holds each partition to what its own owners said. It used to skip announced ends altogether, and now demands every alert of the final partitions there, with the right values.
It also refuses an announcement for which no owner gave a reason.
That holds for all views now. For those that cross partitions, a subscription could have skipped any end by announcing it.

**Two more false alarms,** at f2fa4ee2:

- In seed 4303760 the view crossed partitions. Four gave an end as final before a loss, and the other four as incomplete after it. All views are now judged by partition.
  A final alert at an announced end must be right, and come after all that its partition owes there.
- In seed 4303856 an incomplete count lacked an event that was sent again after the loss. Its owners rightly took it for a repeat of a copy that a disk had brought back.
  The check of totals already owed only the copies that count beside such ones. That of views now does the same.

**Another,** at b66c62042. In seed 77100317 with `--disasters`, a view with `EXISTS` was incomplete for the window that ended where the incomplete totals began. Its owners widen those times, since a lost signal may lie just beyond a window.
The check allowed for that in four places, and not where it judges a key's status or alerts. It now does there too, only for such views, and the contract states the margin.

**A second reading** of that last change: the margin is 0 for a view without `EXISTS`, and only allows the status `incomplete`. No final is checked less strictly.
