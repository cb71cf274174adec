# How does a cluster come back from its cold store alone, and how does an export get there?

**Problem.** The store had the only copy of old history, and no cluster could start from it. Folders of format 4 had no way into this release at all.

## Restore

| Option | |
|---|---|
| A command that writes a record of the loss into each data folder | Not built. It would be a second author of records, with its own rules for cuts and labels, and would have to run on every machine |
| **Empty nodes take the stored identity, and accept a loss** | Chosen. Once [a loss counts the store as a disk](bugs/accepted-loss-overlooks-the-cold-store.md), losing every disk is no special case |

The identity comes by the poll of `found`, so every member must be empty, and the one-time code keeps it out of start scripts. No node gets the mark of a founding, so no lane can begin anew, and all wait for the record.

Three things were on the nodes alone:

- **How far the description is complete.** Without that, a node would read 13 months of lanes for changes to the members. We first meant to infer it from the archives' end. But an uploader may have copied its windows, and lag in its layout. So each manifest states it.
- **When the cluster started.** Otherwise an idle key's old final zero becomes "before the start". That is in the manifests too.
- **The layout with which an added node starts.** It asks its peers, and none has one. After 25 rounds it now asks the store.

The command first returned once finals flowed. Old windows then gave 503 for some seconds, since an archive shows its gap only when it stores a later window. It now waits until all nodes are whole.

## Import

| Option | |
|---|---|
| Store lanes only, and let the restored owners compute the archives | Not built. The least code, but `audit --cold` would have no finals to compare, and the new cluster would not be whole until it had replayed everything |
| Write archives from the audit's replay | Not built. It would be a second writer of pages and digests, and the audit would check its own work |
| **Run the owners' shards on a host without a node** | Chosen. Each archive is one gap, filled as after a lost disk |

[What an export lacks](bugs/import-calls-cut-windows-final.md) becomes incomplete. Records are sorted by time on disk. Up to four lanes get the events, each those of its own partitions, so that threads share nothing.
The cluster's identity is a hash of the input, so a second run finds the first one's manifests and adds what they lack.

## Figures

One run each, on a busy machine, with `-Xmx128m`, which allows one thread. The store was a folder.

| Export | Import | Store | `audit --cold` |
|---|---|---|---|
| 5,000,000 records in 50 s, a fifth for one key, 608 MB | 24 s, 33 CPU s | 143 MB | all 1,573,326 finals match |
| 20,000 records in 13 months | 43 s | 14 MB | all 20,405 match |

Restoring the second on three nodes took 20 s, of which finals flowed after 5. We did not tune the import, since it runs once.
Sparse history costs 2 ms a record. We suspect the scratch file that is synced for each minute and partition with events, but have not profiled it.

Exports of real clusters of b356b388 and 926ea8bf give the totals, pairs and digests that those clusters gave (`ImportTest`).
