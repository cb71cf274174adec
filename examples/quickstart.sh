#!/bin/sh
# Sends an authorization and a signal with curl, then reads their final result and their pair.
# Usage: examples/quickstart.sh http://127.0.0.1:7400
set -eu
node=${1:?Give the address of a node, such as http://127.0.0.1:7400}
key=shop-$(date +%s)-$$
# The time of the first attempt, in microseconds. Keep it for a resend, which then can't count twice.
sent=$(date +%s000000)

receipts=$(curl --fail-with-body -sS "$node/v1/events" -H 'Content-Type: application/json' -d '[
  {"id": "a1", "key": "'"$key"'", "kind": "authorization", "amount": 1200, "sent": '"$sent"'},
  {"id": "s1", "key": "'"$key"'", "kind": "signal", "sent": '"$sent"'}
]')
echo "$receipts"

# A receipt names its copy's window.
window=$(echo "$receipts" | grep -o '"window":[0-9]*' | head -n 1 | cut -d: -f2)
curl --fail-with-body -sS "$node/v1/windows/$window/keys/$key?wait=30s"
curl --fail-with-body -sS "$node/v1/windows/$window/keys/$key/pairs"
curl --fail-with-body -sS "$node/v1/keys/$key/events/a1"
