# Machines that are merely short of cores

## The problem

[On 400 machines](fleet-with-hubs.md) the median window took 339 ms, where distance explains 150. We first blamed pauses of 20 to 80 ms on machines with stolen time. The machines' own records say something else.

- **Long pauses were rare.** On the worst machine, the worst of a sleeping thread's 25 wake-ups in half a second was 15 ms late at the median, and 35 at p90. So a timer hardly sees the trouble.
- **The machines were saturated.** Around a window's end, six at the median had over 85% of their time busy or stolen. Work queues on those, also in the tunnel beneath the process.
  The one that we sampled, virginia-50, synced a window's last entry 49 ms after its end, and its neighbours after 3 to 10. Those machines also had most of the retransmissions.
- **Steal was only half of it.** london-12 and london-40 were always full with 11 to 19% stolen, and their collections took twice the usual time.
- **The set changes.** In 138 s, 29 machines were saturated in five windows or more. Steal came and went within 15 to 60 s.
- **Our cure did harm.** Seven verdicts of [impairment](impaired-nodes.md) all ended within 9 to 27 s, since a machine without work looks well. Meanwhile the next node of the region had all of the impaired one's roles,
  and singapore-27, london-13, us-west-29, singapore-62 and singapore-4 were 92 to 100% full in their turn.

That these machines set each window's time is an inference. Only a tenth of the nodes' stages were sampled. There was no window without such a machine to compare with, and a window's time correlates only weakly with the fullest machine's load (0.29).

The simulator's fault `SLUGGISH` halves the speed of one machine in each region, and stops its process and network card for half of the time, mostly for under 10 ms. All others get the measured collections (`Hiccups`).
On 96 nodes with `--load 5000`, totals went from 165 and 156 ms to 346 and 258 on two seeds, with needless takeovers and refusals as on the real machines, and no verdict. `COLLECTIONS` alone cost 1 ms at the median.
