# Nodes with 200 partitions used up their memory mappings

Spilled ids were memory mappings. See [spilled-ids-unchecked](spilled-ids-unchecked.md).

**Found by.** The independent review of b356b388, with a reproduction on its code.
