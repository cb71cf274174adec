# Every setting at both ends of its range

`check/extremes.py` founds a small cluster for each case.
