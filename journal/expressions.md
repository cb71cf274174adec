# Arithmetic with bounds

**The problem.** A view had only counts and sums, each compared with a constant. Of 30 public fraud rules, eight worked, and ten others needed a ratio, a mean, a maximum or a deviation.
An empty sum was 0, so `SUM(score) < 20` alerted for keys without a score. Whatever we added had to keep bounds and grades, slide by subtraction, spill to disk, and pass the screen.

Owners still keep only two things: sums, and counts by distinct value. Everything that SQL asks for is a formula over those, and one tree evaluates both rows and formulas.
Ten of the 30 rules now work as written. The other eight that use arithmetic also need a result for each payment, longer windows or tables.

Only the chosen options were built, unless a row has a measurement.

| Question | Chosen | Other options |
|---|---|---|
| A linear comparison | One hidden sum of a weight for each event. Its grade is exact, and the screen takes it as it is | Interval arithmetic on the two counts of `r / n > 0.4` treats one straddler as two, and the screen could rule nothing out |
| NULL in a rule that a sum of nothing passes, such as `AVG(x) >= 50` | Also ask for an event that passes by itself, which every passing choice has | `AND COUNT(x) > 0` makes a lone straddler of 10 `possible`, since each half holds in another choice |
| `MIN`, `MAX` | Counts by value, in order. In `HAVING` against a constant, only counts of the events on each side | A queue of each step's extreme is smaller. But a straddler enters with one step and leaves with another, and steps are merged differently each time that they are read |
| Bounds of `STDDEV_SAMP` | Squared deviations never fall when an event is added, so they lie between those of the sure events and of all. Positive and negative numbers are summed apart to get those two sets | Intervals of n, the sum and the squares. For ten sure events of 100 and one doubtful, they give an upper bound of about 48, where ours is 0 |
| `/` | Exact fractions | Flink truncates, so `r / n > 0.4` would silently never hold. Doubles depend on the order of merging |
| Overflow | Refused when the view is made, from the columns' limits. A wide addend is summed in limbs of 62 bits | NULL or an error at run time lets one event change a rule's meaning, or stop it |
| Rounding of bounds | To the nearest, like the value | Outwards, a third without any straddler would show two different bounds |
| Decimals in Kafka | `FLOAT64`, with results held to 15 digits everywhere | Connect's `Decimal` is base64 in JSON by default |
| A new `HAVING` for a view of 0.3.0 | It keeps its empty sum of 0, and so its state | Compiled afresh, its values would differ, and a changed threshold would reset every count |
| A boolean field | Saved as the integer 1 or 0 | A tag of its own would change the format of events |

## What failed

**Limbs of 62 bits overflowed a partial's terms.** A term that was full started another of the same kind, which was rare with amounts below 2^37. With wide addends it happened every few events, and the search for a term became quadratic: a test of milliseconds had not ended after nine minutes.
A full term now carries into one term of units of 2^63. Narrower limbs would have sent `SUM(amount) * 100` past one sum, and so past the screen.

**Spilled windows lost the order of changes.** Changes of sums commute, and those of an extreme don't. Random cases with little memory found it. Each slice now gives one change for each end.

**The screen was already wrong above 2^31.** A full ceiling of a count stayed at 2^31 - 1, and ruled out a rule that asked for more. It now rules nothing out.

## What it costs

Each pair of figures is from runs on the same three cores of a busy machine. "As saved" has `COALESCE(SUM(x), 0)`, which keeps the same sums as a plan of 0.3.0.

| CPU | 0.3.0 | As saved | The same text, as a new view |
|---|---|---|---|
| `ViewSteps` on `workloads/rules.sql`, ns for each authorization | 2,145; 2,044; 1,888 | 1,897; 2,059; 1,876 | 2,211; 2,164; 2,045 |
| `replay --rows` of `card-velocity.sql`, 1.5 million events, s | 14.4; 13.4; 14.2 | 11.8; 13.4; 12.9 | 11.7; 12.9; 14.2 |
| The same on 1,000 events, s | 1.19; 1.37; 1.44 | 1.27; 1.29; 1.34 | 1.33; 1.36; 1.39 |
| `bench` of `rules.json`, six nodes at 5,000 events a second for 20 s, s for a million | 210; 219 | | 225; 234 |

The rows of `replay` were the same bytes in all three. The last line has all of a node's work, and all other changes since 0.3.0.
A selected `SUM` now has a hidden count, which tells NULL from 0. That costs the five views 3 to 8%. The sizes of the sum's own terms could tell it too, with a count of only the zeros. We did not build that.
At first, checking a partial took 18 more bytes of garbage for each entry. A plain loop in place of its lambda ended that.

## How it is checked

`reference/bounds.py` states the bounds and grades. Wherever a window has up to four doubtful events, it also tries every choice by SQL's rules alone, and requires the bounds to hold and the exact cases to be exact.
`RandomViewsTest` compares random formulas with it, and their values with DuckDB. The simulator has a model of its own, and clause 140 of `check/` runs a view with ratios, extremes and an offset through faults.

## What a review found

| Found | Now |
|---|---|
| `Bounds` gave nullable `BigDecimal`s, so a program for 0.3.0 no longer compiled. The record of the Java API lacked the types of views | `value()`, `low()` and `high()` are whole numbers again, and throw for NULL or a fraction, as `sum()` does beyond 64 bits. The record has those types |
| A client of 0.3.0 reads a plan before it asks a node. For a new view it said "Found 3600000000 where less than 175 belongs", and much the same for a boolean field | A plan has its version after the part that such a client reads, and the greeting names the boolean. Both tell it to upgrade |
| The web page ignored the offset, so a day's alert at local midnight showed only at midnight UTC | Fixed |
| Four released formats had been recorded again. Every byte of 0.3.0 kept its meaning, but new ones could appear | Their versions have risen, and the old records are back |

No wrong value, bound or grade was found. Two runs on three real nodes had 24 of `RandomCase`'s views each, which five scripts replaced, with other offsets, keys and rules, while a node was killed.
Their alerts, over 1,300, were the reference's and the audit's. With under 200 events a run, nothing spilled there: only the simulator and `replay`'s tests cover that.
Views that 0.3.0 had saved gave its values to the same Java program, rebuilt or not. Their own text, run again, kept their counts, though it gave one of them a new version.
