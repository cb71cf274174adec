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
