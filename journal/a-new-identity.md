# How does a restore stay out of its parent's history?

**Problem.** A restore kept the identity of its cluster, and so wrote into the same folder of the cold store. On real processes, a rehearsal beside a stopped cluster ended that cluster's uploads.
After the next restore, the drill's payment of 777 was final where 0 had been, and a real one of 1,200 was gone ([the bug](bugs/rehearsal-shuts-out-the-live-cluster.md)).
[Claims in the store](whose-store-it-is.md) protected only a cluster that ran and answered. No rule can do better, since a stopped cluster and a lost one look the same. No option was timed: they differ in what they can lose.

## Where the identity lives

| Option | |
|---|---|
| A new number in each folder, in every message | It needs an agreement of its own, and a way through a change that is interrupted half way |
| **A field of the loss's record** | Chosen. The record is agreed, saved and installed already, and its epoch keeps parent and child apart. So a restore and a change in place are one case, and memory is salvaged as before |

Messages keep the founding number. The folder has the present identity as a file's name too, since marks are read before the records, and since a node that had lost its records would otherwise write under its parent's.

## How the child reaches the parent's history

| Option | |
|---|---|
| Copy it | 13 months are downloaded and stored again for each rehearsal |
| The child's first manifest takes over the parent's references | This was the first plan. But a live parent's `keep` unpacks a page of its index once the page's *start* has expired, and deletes it. The child would lose its way to thousands of pieces that still exist. Two uploaders could also begin from different manifests of the parent, and every deletion would have to ask whose object it is |
| **The child's manifests have only its own pieces, and each reading lays them over the ancestors' newest** | Chosen. No manifest can lead to a foreign object, so no upload can delete one. It needs no write before the first read. It costs a listing and a read for each ancestor in each review, until `keep` has passed the restore |

The cuts that accepted losses make in a series say where the parent's part ends, so its later uploads never show. The record adds the number of lanes, since parent and child may each add a member with the same number.

## Who deletes the parent's objects

The word that the parent has ended names one heir. Without that, a forgotten rehearsal with a short `keep` would delete what the real cluster needs.
The heir then writes the parent's next manifests, as the parent would have. So its other children see a removal and no loss, and what expired before the word goes too.

## Folders that come back

| Option | |
|---|---|
| All join the new identity, as after any loss | A majority that was only cut off would give up all that it has confirmed since, under a valid lease. A rehearsal that reached a stopped cluster's node would cut its lanes |
| None joins | Every mislaid disk of a cluster of three, and every older backup, would need an operator. Two that came back together would go on as the parent, though they hear the third |
| **A current folder joins only a change in place, and only if the parent has committed nothing since** | Chosen. Joining then cuts off nothing outside the incomplete windows |

## What went wrong on the way

- Naming marks by identity was not enough. Before its record a rehearsal still has its parent's identity, and a checkpoint of its journal wrote entries again, which deleted the real folder's mark. A copy now outdates others only when it takes an entry from a leader, or becomes current.
- A folder that was declared a backup kept the name of its original's mark, and wrote to it. It now begins its own.
- Two simulated worlds with one seed drew the same numbers, so an empty node took a stored record for its own. Stories now give each world another seed.
- At first a current folder took no record at all from the store. But a last survivor whose file of records is damaged needs them, or its incomplete windows would pass for final. It now takes them if its lanes are in a generation that it has no record of.

**Checked** on three real processes, with the story above. The parent's 109 objects were byte for byte the same after the drill. After the next restore the drill's window was still 0, and the real one 1,200.
Over 48 seeds with `--cold --disasters`, 12 had a rehearsal, and none broke a promise.

**Deleted.** `ColdGuard`, `ColdClaimant`, `ColdClaims`, `ColdTakeover`, the rule for two histories, and the steps to take a store back. A restore no longer waits 7 s, and a running cluster no longer makes three listings every 2 s.

## A second reading, on real processes

A real node that started beside a rehearsal on the same addresses took the rehearsal's changes from a greeting, before its engine ran. The real cluster then had the drill's view, and its `keep` of one hour.
While no engine runs, a folder now takes changes only from its own identity. An empty node [carried them from one to the other](bugs/empty-node-carries-a-rehearsals-changes.md) all the same.

Answers, cursors and streams' ids were the same in a rehearsal and in a child. A restore that was killed as its first folder changed identity ended with one identity. The heir deleted none of its parent's 56 objects before the word, and 53 after it.
