# Bounds on a window that slides

**The problem.** A view with a step of a second and a size of 31 days puts each event in 2.7 million windows, each with a `low` and a `high`. The cost must follow the events, and not the windows.
A cluster must be able to compute the same from the finals of its own windows, without waiting for a later one.

| Option | Verdict |
|---|---|
| A state for each window | Millions of updates for each event |
| Sums by step, and a list of the straddlers of each edge | A distinct value can be at both edges and inside too, so the three don't add up. A stamp wider than a step is in many lists |
| **Three sets of events, each kept by adding and subtracting:** filed in the window, touching it, and wholly in it | Chosen. An event is in each set for one run of windows, which begins and ends with the steps that hold its `earliest`, midpoint and `latest` |

Only the last was built. `Hop` has its table. A positive addend or a distinct value counts in `low` if it is wholly inside, and in `high` if it touches; a negative addend the other way round.
So an event costs at most three steps, however wide its stamp. Everything that a step needs has an `earliest` before that step's end, so the frontier settles it.

## A wrong guess

We took a window's totals to be a function of the steps that are in it. So when a window outgrew memory, `replay` began again on disk from those steps. But a stamp that began in a step which has left still touches the window.
The first random cases with little memory broke `ViewTotals`' own check that no value leaves which never entered. `SpilledWindow` now takes the totals over too.
The same holds for anyone who rebuilds a view's state: give an event all of its steps, or none.

The random cases found one more bug before that: a step that was cut short for lack of memory was taken for whole if leaving steps had just made room.

## How it is checked

`RandomViewsTest` makes views and events from a seed, with stamps on and across edges, repeats that tie until the last field, NULLs, and times before 1970. DuckDB checks the values.
`reference/views.py` checks every row and alert: it tries each straddler as in and as out. With `-Dcases=400`, 1,600 views agreed with it, and 3,200 with DuckDB. Sums beyond 64 bits are made by merging a partial with itself 31 times.
