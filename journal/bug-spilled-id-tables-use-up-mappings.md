# A node with 134 partitions used up its memory mappings

Spilled ids were memory mappings. See [spilled-ids-unchecked](bug-spilled-ids-unchecked.md).
