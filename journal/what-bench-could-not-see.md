# What `bench` could not see

On 18 machines, restarted owners had not caught up after 50 s, and an overloaded cluster gave quick windows while its producers waited. The report showed neither: it timed the windows within 10 s of a fault, and all receipts together.

| Figure | How | Rejected |
|---|---|---|
| A victim's time to be current | Its own metrics, twice a second from the fault's end: ready, frontier and views within 1 s | `/readyz` alone, which says nothing of views. Polling every node all the time, which would load a cluster of 400 |
| Missed pairs | The generator knows each authorization's own signal, and when both arose. The receipts have their stamps | All pairs by the time of arising. At a busy merchant other signals fill in for a delayed one, so the total hardly moves |
| Hot and other merchants | By the workload's `hot` entry that made the event | By partition, which counts the hot key's neighbours as hot. They are the ones that must not suffer |

A first run, with six nodes at 20,000 events a second on a crowded machine, missed 11 of 79,611 pairs.

## Narrow links in the simulator

Its links had delay and loss, but carried any amount, so a copy never stood in the way of a final there. A far link can now have a bandwidth and a window.
The window is a bucket that refills once in a round trip. A plain rate of window over round trip would be simpler, but would delay each small message on an idle link.

With 12 nodes, `--load 5000` and a killed node, the slowest window before the fault takes 279 ms on unlimited links, and 22 s with `--link-window 64` (seed 1).
Random seeds don't draw such links yet, since nothing keeps bulk behind live traffic.
