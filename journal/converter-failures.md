# What becomes of a record that its converter fails on?

## The problem

Apicurio's Avro converter fails in the same way for a bad record and for a registry that is down. So an outage made letters of sound records.
After a crash, such a record might count already. Without an event there is nothing to look up, and it got a letter as well.

## Never both

The options were weighed by reading, and only the last was built.

| Option | Against |
|---|---|
| Wait at any failure before the partition's end at the task's start | After a crash, each bad record of the backlog stops the intake, and all finals |
| Write the letter if the converter is shown to work | A registry that flaps, or has lost one schema, still gives both |
| Commit ahead which offsets may be sent, as the limit in time is | That covers records which no task has seen, and some are bad |
| Send nothing behind a bad record until its letter is written | That letter may wait two horizons for an earlier record |
| **Before each batch, commit where it ends and which records failed** | Two commits for each batch, where there were up to eight a second. Their cost was not measured. JSON needs no converter, and does not pay |

Any other record before that end was once read, so a failure now is the converter's. It waits without a limit.
The failed offsets get 3,000 bytes. Those that don't fit, and the backlog of 0.3.0, count as possibly sent. Then, or if a schema is gone for good, only an operator can choose between waiting and an unsure letter.

## Telling an outage

| Option | Against |
|---|---|
| Know Apicurio's exceptions | They are another program's, and the same for an unknown schema |
| Ask the registry ourselves | It takes each registry's protocol and credentials |
| Convert a sound record again | Its schema is cached |
| **Have a new instance convert a sound record** | A task that has read none yet can't tell |

Such a task polls on, for a record that it can read. At first a converter with no address among its settings was not waited for, which [was a wrong guess](bugs/registry-without-url-makes-letters.md).
This wait ends once a record is `tidemark.max.pause.ms` old, which the horizon covers. A longer one would turn all records behind a bad one into letters.
One trial stood for a second at first, which [made letters in an outage's first second](bugs/outage-after-a-bad-record-makes-letters.md).

## What a second reading found

- A connector now names its converter itself, so the first one after an upgrade may be wrong. It waited at the backlog of 0.3.0, and meanwhile committed its mapping. The right one was then refused, as a change over records that may have been sent.
  Now a task notes a first mapping over such a backlog only when it is about to send.
- No order of rebalances and resets was found, by reading, in which a record is sent before both groups say so.
- An offset without any note, and without a copy, counts as one from which nothing was sent. Waiting there would stop every new intake whose start was set by hand at its first bad record.

The tests are in `ConverterOutageTest`.
