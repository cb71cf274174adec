# A full btrfs stopped a node whose ids had spilled

Spilled ids were memory mappings. See [spilled-ids-unchecked](bug-spilled-ids-unchecked.md).
