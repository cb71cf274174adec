# Shared provisional results missed changes when a token's count wrapped round

A token counts an owner's batches in 32 bits, which last for weeks. `SharedReads` compared these counts as plain numbers. So a reader from before the wrap could join a group
from after it, and miss the changes between the two. Another could wait for an answer that was never new enough. Finals were not affected.

Tokens are now compared by their difference. `SharedReadsTest.noReaderMissesAChangeAlsoWhenTheirCountWrapsRound` covers it.
