# Statements as changes, and fields by position

Views ran only over files, and an event could not carry a card. On a cluster, every node must have the same fields and views from the same moment, through every fault.
`membership.ChangeLog` already gives that for members, so a script became one more kind of change. The options below were weighed by argument. Only the chosen ones were built.

## What is saved

| Option | For | Against |
|---|---|---|
| The text, which each node parses | Smallest. Concurrent scripts need no retry | Calcite runs on the loop, in every start and in every client, since each builds the layout. A later parser could judge an old script differently, and the log would no longer replay |
| The whole catalog after the script | Simple | Each change repeats every view |
| **What the script changes, compiled, with the version of the schema that it was compiled against** | No parser outside the one call. All or nothing by construction | Of concurrent scripts only one wins each round, and the others are compiled again |

A statement moves nothing, so its `Layout` shares every table with the one before. The log is never compacted, and peers greet each other with all of it. So saved views are limited to 8 MiB, half of what a greeting may have.
To lift that, the text of dropped views could be blanked, and logs compared by ids.

A proposal's time is its lane's frontier, which `grace` or a hold keeps behind the clock. `since` would then lie before the statement. So the change carries the proposer's clock, which counts up to a horizon ahead.

## When it is answered

A producer that sends a new field right after the answer must not get `malformed`, since nobody retries that.

| Option | Against |
|---|---|
| Answer when the change is accepted | Other nodes hear of it later |
| Wait for every member | One dead node blocks all statements |
| Wait for those that are not away | A node that was paused wakes up and refuses the field |
| **A lease of 3 s** | With a node down, the answer takes that long |

A node calls a member unknown only if it has judged all changes up to 3 s ago. A hold or a stall ends every lease, which would turn each typing error into `unavailable`. So a node without a lease asks its lane's holders, and most of them must have nothing newer.
That is no proof: a node that is cut off together with most of its holders could still say `malformed`. But while that lane has its majority on the far side of a cut, no change can be accepted either, so the gap is a cut that comes just as one is.

## How an event carries fields

Rows have them by position, in the bytes that blocks save. So ingest checks and copies them, and an owner needs no schema, even for an event that overtakes its `ALTER TABLE`.
Names in rows would have spared the Java client its `AddedField`, but cost each event their bytes and a look-up. All eight flags of a row were taken, so fields come behind a first byte that no valid row had. A row without fields keeps its bytes.

A look-up's answer has a `status` of its own, and so do many payments. Refusing that name would have made `replay` and a cluster differ, so such fields are returned under `fields`.

## Cost without fields

`everyday.json --nodes 6 --rate 2000000 --seconds 40 --seed 8841` on 32 cores, in turns. The figures are `cpu_s_per_million`. Nothing here should be faster, so the difference is taken for noise.

| Commit | Runs |
|---|---|
| 112ade22, before | 4.13, 3.52, 3.53 |
| 2ce884ba, with fields | 3.49, 3.38, 3.26 |

## A slow first statement

A test once found no field ten seconds after it had posted a script. It had ignored the answer. With six clusters of three nodes on two cores, twelve first scripts took 7 to 15 s, and all were answered with 200.
In six more, a script that is refused, and so only compiled, took 11 to 12 s, and the next two 2 to 4 s each. So most of the time is the first use of Calcite in that process.
It is not loaded ahead, since most nodes never get a statement. The test's own answer is not known. It was probably a 503, which none of these 30 calls gave.
