# Nodes with 200 partitions used up their memory mappings

Spilled ids were memory mappings. See [spilled-ids-unchecked](bug-spilled-ids-unchecked.md).
