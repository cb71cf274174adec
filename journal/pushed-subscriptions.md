# Subscriptions are shared and pushed

**The problem.** Each subscription [polled every partition](reads-by-long-poll.md) at two owners, so an owner's work and the bytes between regions grew with the subscribers.

**The choice.** Readers at one position share one ask for the union of their keys, in each process and again on a mirror in each region. A chain that goes on is pushed.
