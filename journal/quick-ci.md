# Quick CI

**Problem.** `.ci/run` took 41 to 52 minutes on 32 cores, most of which stood idle. It ran three stages in a row, each Maven stage took 11 modules in a row,
and 154 slow tests with real processes ran one at a time, since they could take each other's ports.
