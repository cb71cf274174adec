# A manual for a stranger

**Problem.** Without BENCHMARKS.md, the documents had 75,500 words, of which 64,400 were in 37 pages under `docs/`. No page told a new user what to read first.
Five pages each defined lanes and owners again. The steps after lost disks were spread over `operations.md`, `members.md`, `backups.md` and `cold-store.md`.
That an event without a stamp is filed on arrival, which surprises anyone who knows Flink, was explained in the last section of the guarantees.

## Options

| Option | Why, or why not |
|---|---|
| Add a manual, and leave the pages | Each fact would stand three times, with the contract, and the copies would drift apart |
| Make the contract the only reference | It is exact, but has no steps, and outside programs rely on its wording |
| **Four pages by the reader's task; a reference with only what neither they nor the contract say; internals apart** | Chosen |

They now have 51,000 words, and `docs/` has 27 pages. The manual has 8,200 of those words, and the contract and the brief keep their 7,100. All else went from 68,400 to 35,500.

**The aim of half in all was missed.** The contract (6,700 words), the lane protocol (4,300), Kafka (2,400) and the binary protocol (2,100) are specifications. Nearly each of their sentences is a rule that a test or a model
holds the code to, so they were reordered or left. The rest lost their repeated definitions, and details that only restate one class. Tables of past searches and runs came here.

## What typing the commands showed

The commands of Start and Use ran on local clusters. Those for real machines ran from the unpacked Debian package, on four loopback addresses with TLS and `clock_bound`.
That covered renewing, adding, removing, replacing, a power cut with a missing machine, and two lost disks of three. `apt`, `systemctl` and chrony were not run.

- The manual says to keep `ca.key` offline, and `init --renew` then printed a bare `NoSuchFileException`. It now says what to do.
- On a machine without a network card, each `send` began with a warning from Netty.
- A hold at the present time races with the frontier, which trails it by only tens of milliseconds. So the example places its hold at the next second.

## For 0.4.0: rules that their exceptions had buried

**Problem.** The guarantees had grown to 3,429 words, of which the promises took under 300. Many sentences made sense only to someone who knew the bug behind them.
The README listed 18 known issues, and spoke of gateways only among its figures. Concepts had neither gateways nor fresh reads, and this journal's index was one table of nearly 200 rows.

| Option for the guarantees | Why, or why not |
|---|---|
| Delete the limits | Each is true, and without it a promise would read as stronger than it is |
| Move them all to the internals | Users need many of them, such as how a hold outlives its node |
| **Keep the promises, the assumptions and the six limits of any design; give the rest a page of tables, by failure; move only mechanisms to the internals** | Chosen |

The guarantees now have about 1,000 words, and Recovery under 1,200. **The documents as a whole did not get shorter.** `failures.md` has 1,800 words, and the contract and Operate are about as long as before.
The text was moved and reworded, because nearly every sentence states a limit that still holds. To lose those sentences, the cases would have to leave the design.

Reading the pages against each other, and against a running cluster, showed these faults:

- The contract said that no final waits for the cold store. Two other pages had the exception of 3 s, and the contract now has it too.
- Operate forbade deleting any file of a data folder, and later said when to delete `*.damaged`.
- Start said that a cluster which is founded by mistake gives final zeros for the past. Those windows are 404.
- Start showed three likely pairs as if they were fixed. A run gave two, since they depend on the stamps.
- The contract lacked the commands `kafka` and `views raised`.

The local commands of the README, Start and Use were pasted in order, and Start's steps for real machines were not run again. Every metric that the pages name was found on a cluster with gateways, but for the certificates' expiry, which needs TLS.
The picture of the page is from `demo`, with one more view of one-second windows, and its attack.
