# Alerts to a webhook

**Problem.** Alerts reached only programs that hold a stream open, or Kafka. Most systems that act on an alert take an HTTP request.

| Question | Options | Choice, and why |
|---|---|---|
| Who sends? | The nodes; or a command that follows the stream | The command. Nodes would have to elect a sender, agree on its position, keep the secret, and call out of their network |
| How many at once? | One; batches; or several keys side by side | One. Order then needs no argument, and a crash repeats one alert. Receivers that exist take one object |
| An alert that is refused with a 4xx | Skip it; write it aside; or wait | Wait. A wrong token or a bad deployment of the receiver gives 4xx too, and would skip every alert |
| The key for repeats | A hash of the body; or of the stream's id | The id, which every node gives alike. A body may be printed differently by a later release. It is hashed, since it holds the view's key, which can be a card's number and a kilobyte long |
| Signatures | Our own; or Standard Webhooks | The standard, since receivers have libraries for it. The body stays the bare alert, without the envelope that it suggests, so that one parser reads streams and webhooks |

The command never parses an alert, so it passes on any kind that a view gives.

**One run with crashes.** Three nodes with TLS gave 5,529 alerts, on two shared cores. The command was killed eight times, and a node once. The receiver failed one request in 500, and checked each with the library `standardwebhooks`.
It got 5,548 requests, all with valid signatures. Without the repeats that followed each other, they were exactly the stream's alerts, in order, under 5,529 keys. The rate was not measured on an idle machine.

**Found on the way.** The commands' follower took the 204 of a stream that is resumed at its end for a stranger's answer, and would have tried for ever.
