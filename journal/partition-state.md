# A read interface over a partition, and one type for its marks

**Superseded in part** by [owner-on-columns.md](owner-on-columns.md), which has today's table of ids, pages and ways out of memory.

## The problem

`PartitionState` had 14 mutable times. A comment gave the order of seven, nothing checked it, and four other classes assigned them. Six classes in `owner.answers` named the state, and read its map of windows,
its table of ids or its pool of pages. So the way in which an owner keeps events could not change without all of them.

## The choice

`owner.answers` sees only `PartitionView` and `WindowView`, and `EngineImportsTest` holds it to that. The interface is wide, with about 35 methods, because it lists what answers read today.
Narrowing it means removing modes, which would have been a change of behaviour. A window's `WindowTotals` can still be changed through it: a copy for each query would cost too much.

`PartitionMarks` has the times as private fields, with one method for each step, and checks their order at each, in production too. The check is eight comparisons, and runs for a delivery or a window, never for an event.
An immutable record was the other option. Each of its steps would have repeated 14 arguments of the same type.

## What writing the check showed

The comment's order was not quite true:

- A preview stores nothing, and still expires windows. So `released <= stored` holds only once something is stored.
- When a window that lacked keys became final, `final` passed `tallied` until a later line settled it again. Both now move in one step.
