# A restarted task took a frozen broker for a stopped one

**How it showed.** A balancer refused new connections for a frozen broker, and the task was restarted. It did not wait for producers' resends, and 245 of 1,536 punctual records became dead letters.

**Found by.** An independent tester of [the fix that caused it](stopped-broker-delays-finals.md), before any release had that.

**Cause.** A new task had no connection from before, and went by the refusal alone.

**Fix.** A broker has stopped only if it was seen to close a connection. A worker's tasks share those connections, and keep them for 10 minutes, so that a restart forgets nothing.

**Tests.** In `BrokerLinkTest`: `aRefusalAloneIsNoStop` and `aRestartedTaskKnowsWhatTheLastOneSaw`.

**Cost.** A worker that starts while a broker is stopped has finals wait 35 s longer, for up to 335 s.
