# The simulated operator did not restore a cluster that had lost every disk

In seed 4102760 at bac896f7, two of five founders were removed, and the other three were emptied. The removed ones ran for a moment longer, and handed on the identity, but no changes.
`Disasters` took that identity for a survivor's, and restored no backup. The three knew only the cluster file, so they rightly waited for the other two founders, and said so.

It now decides before the nodes start again. The seed then also checks that emptied nodes don't become ready, and passes.
