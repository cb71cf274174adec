# The straddle rule

**Problem.** A stamp is an interval, and may lie across the edge of a window. In a six-node run of
`steady.json`, 11.9% of 20.6 million events did. Every owner must file each of them in the same window.

**Options.** The figures are from the starting design notes, not our own: at ±100 ms, filing by
`earliest` or `latest` puts 10% of events outside their true window, and the midpoint 5%. Splitting an
amount between windows needs fractions of a cent. Filing by arrival differs between owners.

**Choice.** The window that holds `floor((earliest + latest) / 2)`. In the same run it put 4.2% of events
outside their true window. `sum_low` and `sum_high` say how much that can matter.

Every total, the bounds included, is a plain sum over events (`WindowTotals.add`). So the order of arrival
can't matter, a displaced copy is taken out by adding it with a weight of -1, and nothing is left to do at
a window's end but to encode it: 1.5 to 5.5 ms for one partition of a six-node cluster at full load
(`OwnerBenchmark`, on a machine with four times more runnable threads than cores).

**A case that the reference script does not cover.** `window` may be shorter than `max_uncertainty`. An
event then touches windows that hold neither of its ends. Each of them gets a result, as the contract's
words say; the script, whose settings are fixed, looks only at the two ends.

**Limit.** Sums are 64-bit. One key would need 92 million authorizations of the largest amount in one
window to overflow them.
