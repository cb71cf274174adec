# How does a file count once?

## The problem

`send FILE`, run twice 65 s apart, counted 2,400 for a payment of 1,200, and exited with 0. Each run gave its events the present as their `sent`.
`--sent` prevented that, but only for a user who had kept the first run's output, and it could not finish an interrupted file after a horizon.

## Options

Only the last was built.

| Option | What happens |
|---|---|
| A note beside the file | Another machine, or a new container, knows nothing of it |
| Save one `sent` under the file's SHA-256, and reuse it | This was the plan. But a file that takes over a horizon to send is then refused from there on, and an interrupted one can never be finished. Two runs at once also need a winner, which [waits for finals](keys-of-operations.md) |
| Look up every event before sending it | Without `sent` a look-up goes back only two horizons |
| **Claim each part with a fresh `sent`, and look up only what is in doubt** | Chosen |

## The rule

A run saves a claim before it sends a part: which events, and with what `sent`. Their copies are then stamped no earlier than the claim's time, less one uncertainty, and no later than a horizon after that `sent`.
If the copies of two claims all lie within two horizons, each event counts once, and both runs just go on. Of any two runs at least one sees the other's claim, so nobody has to win.

Otherwise the older claim's horizon is nearly over, and a look-up with its `sent` soon gives a final answer. The run sends only the events that are missing.
Each claim also says how many events are saved from the start, so a repeat looks up only the last parts, and a finished file none.

| Question | Answer |
|---|---|
| Other options for the same bytes? | They are compared by a hash of the events that they give. Other events need `--again`, since the first ones stay |
| `--again` right after the first run? | Its events would be dropped as repeats, with receipts that say `saved`. So it waits until the ids are free |
| Which token may write? | Any that may send, into one shared table. With a table for each token, a rotated token would count a file twice. But [only a token's own entries say what is saved](#whose-word-counts) |
| An accepted loss? | It voids every count of saved events, so a repeat looks all up and sends what was lost |
| An event in two files of one command? | Refused. One of the files may have been sent days ago, and only whole files are remembered |

## Whose word counts

At first any entry's count of saved events was believed. So a token that may send could have another's file skipped, with exit code 0.

| Option | Against |
|---|---|
| A table for each token | A rotated token counts a file twice |
| Stop at another token's entry | The user can't tell a true one from a false one, and `--again` counts a true one twice |
| **Believe one's own counts, and take others' claims as places to look** | A repeat with another token looks up every event, and needs the right to read |

Two more ways to lie had to be closed. A run stays in its own token's newest round, so nobody can open a new one for it. And since ids are used again, a claim can point at the events of another file or round. So `send` stops at a copy that differs from its row, or is older than the round.
A false round could still make a *third* token count a file again. So a token that is new to the file sends only in a round that every earlier sender has joined, and otherwise only looks up.
Taking the oldest round instead was rejected: it would finish a run that the user had given up for `--again`.

## What was measured

A run of 1,000,000 rows was killed with SIGKILL just after its claim of rows 150,000 to 250,000, on one node with a horizon of 10 s. The same command, 22 s later, brought the finals to exactly 1,000,000.
It took 137 s, nearly all for those 100,000 look-ups, on three cores that another job shared. Reading the keys' lists of events would be quicker, and was not tried. What the claims cost an undisturbed run was not measured.

## Rows of totals

`Total,22.50` is a valid payment, and Total is a real merchant. A label alone would refuse that merchant, and a sum alone the rows 10, 20, 30. So it takes two of three signs: label, sum and last place.
This is a guess, but it only ever refuses or warns, and `--no-totals` overrules it. Dropping such a row by ourselves would lose a real payment in silence.

## What a review found

- In a real stall, `--again` sent a file unnoted, and then printed that a repeat counts nothing twice. The repeat was sent as new. It now gives the `--sent` for a repeat, as for a pipe.
  Sending without `--again` can't be made safe there, since the stalled lane may hold another run's claim.
- After an interrupted `--again` of several files, a repeat with that option counted the first ones once too often, and one without it skipped the rest. It now takes one file.
- Two equal payments of a merchant called Total were refused. The key of the row above is now no label.

Counts were exact for two runs at once, and for a run that was paused for over a horizon while another finished its file, both with a `grace` of 3 s. A repeat sent nothing after the loss of two disks of three, nor after a restore from the cold store just after the first run.
On one node and three shared cores, five rows took 2.2 to 2.4 s, and 1.9 s with 0.3.0. 500,000 rows took 5.7 and 6.8 s, against 7.2 and 5.5 s. The versions did not run in turn.
