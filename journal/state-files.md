# Small durable files

Seven classes each kept a small file in a way of their own. Reading them side by side showed how far they had drifted apart.

| File | Checksum | Version | After a write that the disk refused | After a failed sync |
|---|---|---|---|---|
| `lanes/cluster` | CRC32C | the folder's | the start fails, or goes on with the old file | the start fails |
| `members/layout` | a 64-bit hash | its own | retried, holding a thread | the node halts |
| `members/lanes` | a 64-bit hash | none | retried, holding a thread | the node halts |
| `members/lost-history` | a 64-bit hash | none | only if a peer sends its copy again | ignored |
| `progress/stored` | a 64-bit hash | none | after 10 s | the node halts |
| `retention/ages` | CRC32C | none | after up to 10 minutes | the node halts |
| `gone/N` | an empty file's name | none | retried, holding a thread | the node halts |

All are now a `host.StateFile`, as is each history's `coverage`. It has the layout that `lanes/cluster` had, so a folder of an older format is still
refused by its number. A `StateSaver` writes one for a loop. It keeps only the newest value, and retries from a timer, so a full disk holds no thread.
It also [reads its file every 10 s](bugs/state-files-never-scrubbed.md), and writes it anew if it has been harmed.

| Question | Options | Choice |
|---|---|---|
| Which version? | One for each file, or the folder's | The folder's. No program reads two formats, so a second number would only be one more to forget |
| One file for all? | A small key-value store, or a file for each value | A file for each. Damage then loses one value, and the audit reads just the two that it needs |
| Is a failed read damage? | | No. The exception is passed on, or a passing fault would discard the directory of lanes. Only `Retention` goes on without its file, as it did before |

Three kinds of small file remain apart, on purpose:

- The cluster's start and the second copy of the folder's format are names of empty files. A `StateFile` may be lost to damage, so its value must
  be available elsewhere. A cluster of one node that lost its start would take a later one, and deny windows that it has.
- The marks of how far a log is synced are overwritten in place. They are written with each sync, where a replacement would cost a rename and two more syncs.
- A lane's term, vote and membership are in its log, because they must be synced in order with its entries.
