# A new partition lost its first records if it went to an idle task in another region

**How it showed.** A sink had two tasks and one partition, and no `tidemark.region`. The idle task restarted while its first address did not answer, and so was in another region. A partition was added, and its first 3 s of punctual records were `frontier-passed` dead letters.

**Found by.** A tester who attacked the fix of [sink-hold-passes-added-partition](sink-hold-passes-added-partition.md), on real processes.

**Cause.** The old partition's holds stayed, but on other nodes than those to which the idle task would send. It had no hold of its own there, and did not look for the others'.

**Fix, test and cost.** Those of [sink-first-topic-has-no-hold](sink-first-topic-has-no-hold.md): every task keeps a hold with the connector's name. On real processes, all 100 records of the new partition now count.
