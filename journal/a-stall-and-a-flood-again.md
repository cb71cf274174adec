# A stall and a flood on separate machines, again

**The question.** Under 0.4.0, at 2 million events a second on separate machines, a stall of 60 s kept subscribers behind for 56 s more, and a flood of 9 million with a kill delayed windows by 5 s.
Neither run could be judged. Do the changes since then end that, and are the answers right? One machine can't say: its one disk holds 2 million a second, and its nodes share their page cache and their cores.
