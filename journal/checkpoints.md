# Checkpoints

**Problem.** The audit held copies against each other, and logs against finals. A history that was rewritten on every disk, finals included, passed.
An auditor needs something short to keep elsewhere. [The manual](../docs/reference/audit.md#checkpoints) has what was built.

## What the text holds

Each lane has a chain of SHA-256 hashes already, so nothing new is computed on an event's way.

| Option | At 400 nodes | Against |
|---|---|---|
| A position and a hash for each lane | 30 KB | Not short, and the lanes end at 400 different times |
| One hash, with the list of positions kept by the cluster | 100 bytes | New durable state, and a right to write. The cold store would need it too |
| **One frontier, and one hash of each lane's first entry that has reached it** | 240 bytes | A mismatch names no lane |

Anyone can find those entries again, so no position is written down. Four more digits for each of 16 groups of lanes name the lane in a small cluster, and 25 suspects of 400.

The hash is that of three texts in a row: the checkpoint with nothing after `sha256 `; a line with `window`, `within`, `max_uncertainty`, `horizon` and `match_device`;
and a line `LANE HASH` for each open lane, by lane modulo 16 and then by lane. Ten lines of Python gave the value that `ForgedHistoryTest` pins.

## What a forger can state

Every boundary in a file is the forger's word. These would have passed a check that only compared the last hash:

| Forgery | Caught since |
|---|---|
| Drop the oldest entries, leave the true hash behind as `keep` does, and give it an early reach | Only the reach of an entry that was hashed counts. A search by time therefore starts one entry early |
| Add a record of a loss, make a hole, and go on after it with the true hash. All before the hole is then free | A hole passes only if the checkpoint has a line for it, with the hash before it |
| Break the chain where one `--part` ends and the next begins | Each part must come to the very hash from which the next will start, and read one entry more |
| Rename or swap two fields, or change a view, in `members/layout` or the store's description. Events have fields by position, so no lane's hash changes | The line `statements` has the number and the hash of the scripts before the frontier ([the bug](bugs/checkpoint-omits-field-names.md)) |
| Add a member with old events | A lane that the checkpoint does not have may have no event before its frontier |

## Wrong guesses

- A search by reach seemed to be all that `--from` needs. In an idle lane it lands at the end, beyond the checkpoint's entry. The audit's search now stops at the frontier too.
- A closed lane counted as being as old as its last event. So `keep` would remove a long-idle lane whole as soon as its member left, with the entry that yesterday's checkpoint needs.
  Raising the reach of the closing entry would have widened the incomplete windows of a later loss. Instead the lane's end stays until `keep` has passed its member's removal.

## Reading a running cluster

| Option | Against |
|---|---|
| Serve the data folder's files | Each part would fetch 64 MB of journal for each copy of a lane. It would give away the journal's salt, and the auditor would need the store's credentials |
| One node fetches from the others | All history would cross the links that feeds use, and one node's loop |
| **Each node gives its own blocks over HTTP** | The auditor must reach every node, as the Java client does |

Every copy is read, since any owner's finals may be served. What is cold is read through one node.
