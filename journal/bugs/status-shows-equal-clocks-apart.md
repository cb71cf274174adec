# `status` showed equal clocks 44 ms apart

Nodes on one machine had a bound of 20 ms, and one was shown at "-64 to -24 ms". Stamps don't use this figure.

It is relative to the median node, and takes a survey's question and answer to travel equally long. The output said neither, and now says both.
A node also paired its clock's reading with a time from before it had gathered its warnings, so a cold or starved one seemed ahead. It now reads both together.

We did not reproduce 44 ms. Before the change, eight surveys of three equal clocks were off by at most 5 ms.
