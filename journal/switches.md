# Switches that are off by default

**Problem.** A switch is a second path that few tests take. Each must say, where it is read, what it gains, why it is off, when to turn it on, and where its reasons are.
We went through the commands' flags, the cluster's and connectors' settings, system properties, environment variables, the scripts' flags and the build's profiles.

**None keeps a replaced mechanism alive.** Designs that lost are only in commits, which their entries name.

**Deleted:** the properties `tidemark.loops` and `tidemark.ownerLoops`. No script, test or document used them. `-XX:ActiveProcessorCount` changes the same numbers.

**Not counted as switches:** flags that only choose what is printed or done, such as `--json`, `--all`, `--events` and `fault --freeze`, and the inputs of probes.

These had no entry:

| Switch | Why it is off |
|---|---|
| `up --detach` | A cluster that outlives its terminal is easily forgotten, and keeps its ports and memory |
| `tidemark.tethered` | A node ends when its standard input closes, which works even if its parent was killed. A service has no such input |
| The source's `tidemark.final=totals` | Its records lack the pairs. At 48 nodes in six regions, totals were final after 195 to 199 ms at p99, and pairs after 240 to 246. It was not timed through Kafka |
| The sink's `tidemark.ignore` | A misspelt field would otherwise be dropped, and counted as absent |
| The intake's `tidemark.unsure.letters` | A record could [count and have a letter](converter-failures.md) |
| `peer/run --dedupe`, `--fsync`, `--exactly-once` | Kafka and Flink are run as they come. [The peer's README](../peer/README.md) has what each costs |
