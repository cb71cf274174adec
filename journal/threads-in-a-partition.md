# One key on all of a machine's cores

A busy partition forks within one task of its loop, and keeps one state.
