# A node with 134 partitions used up its memory mappings

Spilled ids were memory mappings. See [spilled-ids-unchecked](spilled-ids-unchecked.md).

Sent events as fast as it took them, such a node had 84 million after 150 s, on 1 GB of heap, and at most 636 mappings. The reproduction sends at most 30 million.

**Found by.** The independent review of b356b388, with a reproduction on its code.
