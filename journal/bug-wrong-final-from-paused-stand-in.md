# A stand-in that had been paused gave a second, wrong final

The cause, the fix and the tests are those of [wrong-final-while-warming-up](bug-wrong-final-while-warming-up.md).
