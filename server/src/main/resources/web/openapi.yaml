openapi: 3.1.0
info:
  title: Tidemark
  version: "1"
  license: {name: Apache-2.0, identifier: Apache-2.0}
  description: |
    A gateway passes calls on to a node, but answers 421 to those that concern one node.
    Any node answers any call, and retrying is always safe: an event must have `sent` or its own
    stamp, which a retry leaves as they were. Times are integer microseconds since
    the Unix epoch, and money is integer cents. A call that fails as a whole answers with an
    RFC 9457 problem. On a cluster with tokens, `x-right` names what a call's token must allow.
    Nothing is ignored: an unknown query parameter is a 400, and so is an unknown member of a
    body, except that in a batch it makes only its own event `malformed`. A window without events
    that ended before the cluster first started is a 404, and one that `keep` removed a 410.
    A call beyond a limit gets `overloaded`: 429 if its token is at its share, and 503 if the node is
    full. docs/reference/limits.md lists the limits, and docs/CONTRACT.md says what the results mean.
servers: [{url: /}]
security: [{}, {token: []}]

paths:
  /v1/events:
    post:
      operationId: sendEvents
      x-right: send
      summary: Save a batch of up to 500,000 events and 32 MiB. A bad event affects no other.
      description: A node that is flooded refuses whole calls unread, with a 503 whose code is `overloaded`.
      requestBody:
        required: true
        content:
          application/json:
            schema: {type: array, items: {$ref: "#/components/schemas/Event"}}
            example: [{id: a1, key: m42, kind: authorization, amount: 1200, sent: 1799080172000000}]
      responses:
        "200": {$ref: "#/components/responses/Receipts"}
        "207": {$ref: "#/components/responses/Receipts"}
        default: {$ref: "#/components/responses/Problem"}

  /v1/files/{sha256}:
    parameters: [{name: sha256, in: path, required: true, schema: {type: string, pattern: "^[0-9a-f]{64}$"}}]
    get:
      operationId: getFile
      x-right: send
      parameters: [{name: prefix, in: query, description: "The hash is of an `--id-prefix`. Such entries have a table of their own, and last six horizons.", schema: {type: boolean, default: false}}]
      summary: All that `tidemark send` has said of a file, until 7 days after the last of it. 503 rather than a part.
      responses:
        "200":
          description: No entry that was saved before the call is missing.
          content: {application/json: {schema: {$ref: "#/components/schemas/SentFile"}}}
        default: {$ref: "#/components/responses/Problem"}
    post:
      operationId: addFileProgress
      x-right: send
      parameters: [{name: prefix, in: query, description: "As for reading.", schema: {type: boolean, default: false}}]
      summary: Save an entry, and then read them all. Of two calls at once, at least one sees the other's.
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/FileProgress"}}}
      responses:
        "200":
          description: The entry is saved.
          content: {application/json: {schema: {$ref: "#/components/schemas/SentFile"}}}
        default: {$ref: "#/components/responses/Problem"}

  /v1/holds/{name}:
    parameters: [{$ref: "#/components/parameters/name"}]
    put:
      operationId: placeHold
      x-right: hold
      summary: Keep this node's frontier back, for at most one horizon. 409 if it has passed `from`.
      requestBody:
        required: true
        content:
          application/json:
            schema: {type: object, required: [from], properties: {from: {$ref: "#/components/schemas/Time"}}}
      responses:
        "200":
          description: The hold is in place.
          content:
            application/json:
              schema:
                type: object
                required: [name, from]
                properties: {name: {type: string}, from: {$ref: "#/components/schemas/Time"}}
        default: {$ref: "#/components/responses/Problem"}
    delete:
      operationId: liftHold
      x-right: hold
      summary: Lift a hold, if there is one.
      responses:
        "204": {$ref: "#/components/responses/Done"}
        default: {$ref: "#/components/responses/Problem"}

  /v1/windows/{window}:
    get:
      operationId: getWindow
      x-right: read
      summary: A result for each key that touches the window. 503 rather than a part of them.
      description: >-
        If every line's totals are final, no key is missing. No lines at all mean that the window
        was idle, or that it is not yet due to be final. The headers `Tidemark-Totals-Status` and
        `Tidemark-Pairs-Status` tell which: each gives the status of the whole listing, which is `final`,
        `incomplete` or `provisional`. A provisional listing also has `Tidemark-Complete-Before`, the least
        `complete_before` of all partitions. The body comes in chunks, or over HTTP/1.0 with a `Content-Length`, so
        one that breaks off shows it.
      parameters:
        - $ref: "#/components/parameters/window"
        - $ref: "#/components/parameters/wait"
        - $ref: "#/components/parameters/local"
      responses:
        "200": {$ref: "#/components/responses/Results"}
        default: {$ref: "#/components/responses/Problem"}

  /v1/windows/{window}/keys/{key}:
    get:
      operationId: getResult
      x-right: read
      summary: One key's result, with zeros if it was idle.
      parameters:
        - $ref: "#/components/parameters/window"
        - $ref: "#/components/parameters/key"
        - $ref: "#/components/parameters/wait"
        - $ref: "#/components/parameters/local"
      responses:
        "200":
          description: The result.
          content: {application/json: {schema: {$ref: "#/components/schemas/Result"}}}
        default: {$ref: "#/components/responses/Problem"}

  /v1/windows/{window}/keys/{key}/pairs:
    get:
      operationId: listPairs
      x-right: read
      summary: A page of pairs, in the order of authorization and then signal.
      parameters:
        - $ref: "#/components/parameters/window"
        - $ref: "#/components/parameters/key"
        - $ref: "#/components/parameters/wait"
        - $ref: "#/components/parameters/local"
        - $ref: "#/components/parameters/limit"
        - {name: grade, in: query, description: "The least grade; by default, possible.", schema: {$ref: "#/components/schemas/Grade"}}
        - $ref: "#/components/parameters/cursor"
        - {name: authorization, in: query, description: Only the pairs of this id., schema: {$ref: "#/components/schemas/Name"}}
        - {name: unpaired, in: query, description: "In place of `grade`. Lists the authorizations with no possible pair (certain), no likely one (likely) or no certain one (possible).", schema: {$ref: "#/components/schemas/Grade"}}
        - {name: events, in: query, description: Gives each pair's events too., schema: {type: boolean, default: false}}
      responses:
        "200":
          description: The page. `next` is null on the last.
          content:
            application/json:
              schema:
                type: object
                required: [status, pairs, next]
                properties:
                  status: {$ref: "#/components/schemas/Finality"}
                  complete_before: {$ref: "#/components/schemas/CompleteBefore"}
                  next: {type: [string, "null"]}
                  pairs:
                    type: array
                    items:
                      type: object
                      required: [authorization, signal, grade]
                      properties:
                        authorization: {$ref: "#/components/schemas/Name"}
                        signal: {type: [string, "null"], description: "Null with `unpaired`, where `grade` says how sure that is."}
                        authorization_event: {$ref: "#/components/schemas/CountedEvent"}
                        signal_event: {$ref: "#/components/schemas/CountedEvent"}
                        grade: {$ref: "#/components/schemas/Grade"}
        default: {$ref: "#/components/responses/Problem"}

  /v1/windows/{window}/keys/{key}/pairs/sha256:
    get:
      operationId: getPairsHash
      x-right: read
      summary: The SHA-256 of the events that decide the list of pairs, once all windows that may hold one are final.
      parameters:
        - $ref: "#/components/parameters/window"
        - $ref: "#/components/parameters/key"
        - $ref: "#/components/parameters/wait"
      responses:
        "200":
          description: The hash is null unless the status is final.
          content:
            application/json:
              schema:
                type: object
                required: [status, sha256]
                properties:
                  status: {$ref: "#/components/schemas/Finality"}
                  sha256: {type: [string, "null"], pattern: "^[0-9a-f]{64}$"}
        default: {$ref: "#/components/responses/Problem"}

  /v1/windows/{window}/keys/{key}/events:
    get:
      operationId: listEvents
      x-right: read
      summary: A page of one key's counted events in the window, by earliest, latest, id and kind.
      parameters:
        - $ref: "#/components/parameters/window"
        - $ref: "#/components/parameters/key"
        - $ref: "#/components/parameters/wait"
        - $ref: "#/components/parameters/local"
        - $ref: "#/components/parameters/limit"
        - $ref: "#/components/parameters/cursor"
      responses:
        "200":
          description: The page. `next` is null on the last.
          content:
            application/json:
              schema:
                type: object
                required: [status, events, next]
                properties:
                  complete_before: {$ref: "#/components/schemas/CompleteBefore"}
                  next: {type: [string, "null"]}
                  status: {$ref: "#/components/schemas/Finality"}
                  events: {type: array, items: {$ref: "#/components/schemas/CountedEvent"}}
        default: {$ref: "#/components/responses/Problem"}

  /v1/keys/{key}/events/{id}:
    get:
      operationId: getEvent
      x-right: read
      summary: The copy that counts and, for an authorization, its own pairs.
      description: >-
        The call names a saved copy: one within a horizon of `sent`, or without `sent` the newest that
        the owner has of the last two horizons. If that is a repeat, the answer is the copy that counts in its place,
        however old. 404 means that no such copy had been saved when the call began, and its
        `looked_from` says how far back the search went. A copy may still be on its way, unless the 404 is `final`. 503 if no owner can know, and 410 if `keep`
        has removed the time around `sent`, or the copy that counts. If the time that was searched is `incomplete`, so is the
        404's `code`: the event may have been saved and lost. That 404 is never `final`, and its `retry` says whether a copy may still come.
      parameters:
        - $ref: "#/components/parameters/key"
        - {name: id, in: path, required: true, schema: {$ref: "#/components/schemas/Name"}}
        - $ref: "#/components/parameters/wait"
        - $ref: "#/components/parameters/local"
        - {name: kind, in: query, schema: {type: string, default: authorization}}
        - {name: sent, in: query, description: "Finds an event older than two horizons, and lets a 404 be `final`.", schema: {$ref: "#/components/schemas/Time"}}
      responses:
        "200":
          description: The event.
          content: {application/json: {schema: {$ref: "#/components/schemas/CountedEvent"}}}
        default: {$ref: "#/components/responses/Problem"}

  /v1/totals:
    get:
      operationId: listTotals
      x-right: read
      summary: Some keys' totals in the last windows, the open one included, as they stand.
      parameters:
        - {name: key, in: query, required: true, description: Repeat it for several., schema: {type: array, minItems: 1, maxItems: 1000, items: {$ref: "#/components/schemas/Key"}}}
        - {name: last, in: query, description: "How many windows: at most a horizon's worth, and 100,000 results in all.", schema: {type: integer, minimum: 1, default: 1}}
        - $ref: "#/components/parameters/allow_stale"
      responses:
        "200":
          description: "A result for each key, in the order given, and for each window, the oldest first. All keys have the same windows. An idle one has zeros. It is an array for `Accept: application/json`, and otherwise one result to a line."
          content:
            application/json: {schema: {type: array, items: {$ref: "#/components/schemas/KeyTotals"}}}
            application/x-ndjson: {schema: {$ref: "#/components/schemas/KeyTotals"}}
        default: {$ref: "#/components/responses/Problem"}

  /v1/busiest:
    get:
      operationId: listBusiest
      x-right: read
      summary: The keys with the most events in the newest window that is final or incomplete for all keys.
      description: The list is empty only if that window had no events, or none is left. It has the same two status headers as a window's listing. While there is no such window, the answer is a 503.
      parameters: [{name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 100, default: 10}}]
      responses:
        "200": {$ref: "#/components/responses/Results"}
        default: {$ref: "#/components/responses/Problem"}

  /v1/results:
    get:
      operationId: streamResults
      x-right: read
      summary: Results as server-sent events.
      description: |
        Each key and window is sent once, with an `id`, when neither its totals nor its pairs are provisional.
        The order is the same on every node, so any node resumes from that `id` with nothing missed
        or repeated. An event of type `position`, with an `id` and the `data` `{}`, says how far the stream has come: it is sent
        after windows without finals, and first of all if there is no `from`. Resume from the last `id`
        of either kind. Comments keep a quiet stream alive. If `keep` has removed what is asked for,
        the stream ends with an event of type `problem`. So it does if this node has fallen behind
        the rest of the cluster; the code is then `behind`, and the reader should resume elsewhere.
        The stream goes on through the windows that an accepted loss has left incomplete. An event of type
        `incomplete` names them before their results, and also if they have none. Its `data` is an IncompleteSpan.
        With `to`, its last event has the type `end`, an `id` and the `data` `{}`. A stream that stops without it is not whole.
      parameters:
        - {name: from, in: query, description: "A time in the first window; by default, the oldest window that is still open.", schema: {$ref: "#/components/schemas/Time"}}
        - {name: to, in: query, description: "Only windows that start before this time; by default, no end. It may not be before `from`.", schema: {$ref: "#/components/schemas/Time"}}
        - {name: key, in: query, description: "Only these keys; repeat it for several.", schema: {type: array, items: {$ref: "#/components/schemas/Key"}}}
        - {name: provisional, in: query, description: "Also send results that are not yet wholly final, without ids.", schema: {type: boolean, default: false}}
        - {name: Last-Event-ID, in: header, description: Wins over `from`., schema: {type: string}}
      responses:
        "200":
          description: The `data` of each event without a type is a result.
          content: {text/event-stream: {schema: {$ref: "#/components/schemas/Result"}}}
        "204": {description: "`Last-Event-ID` is already at `to`. An EventSource then stops."}
        default: {$ref: "#/components/responses/Problem"}

  /v1/views/{view}/keys/{value}:
    get:
      operationId: getViewResult
      x-right: read
      summary: One key of a view in one window, with zeros if it was idle.
      description: |
        A view that groups by several columns takes a further segment for each, as in `keys/c81/EUR`.
        A window that ended over 15 minutes ago is computed again. If that outlasts `wait`, the call gives 503, and the work goes on for the next.
      parameters:
        - $ref: "#/components/parameters/view"
        - {name: value, in: path, required: true, schema: {type: string}}
        - {name: window_end, in: query, description: "An edge of the view's step after its `since`, or the end of a replaced version's last window. By default, that of the newest final window.", schema: {$ref: "#/components/schemas/Time"}}
        - $ref: "#/components/parameters/wait"
        - $ref: "#/components/parameters/local"
        - {name: fresh, in: query, description: "The open window, as `/v1/views/read` gives it. It goes with no other parameter than `allow_stale`.", schema: {type: boolean, default: false}}
        - $ref: "#/components/parameters/allow_stale"
      responses:
        "200":
          description: The result.
          content: {application/json: {schema: {$ref: "#/components/schemas/ViewResult"}}}
        default: {$ref: "#/components/responses/Problem"}

  /v1/views/read:
    post:
      operationId: readViewsFresh
      x-right: read
      summary: Keys of any views in their open windows, with all saved events that their owners have. It waits for no final, and changes nothing.
      parameters:
        - $ref: "#/components/parameters/allow_stale"
      requestBody:
        required: true
        content:
          application/json:
            schema:
              oneOf:
                - $ref: "#/components/schemas/ViewKeys"
                - type: object
                  required: [keys]
                  additionalProperties: false
                  properties:
                    keys: {$ref: "#/components/schemas/ViewKeys"}
                    event: {type: [object, "null"], description: "The event that is being scored, as for `/v1/events`, but it needs no `sent`. It counts once, whether or not it has arrived. This call does not save it."}
      responses:
        "200":
          description: A provisional result for each key, in the order given.
          content: {application/json: {schema: {type: array, items: {$ref: "#/components/schemas/ViewResult"}}}}
        default: {$ref: "#/components/responses/Problem"}

  /v1/views/{view}/raised:
    get:
      operationId: listRaisedKeys
      x-right: read
      summary: The keys that have a grade in a view's newest final window, in the order of the keys.
      description: All pages of one list are of the same window. Here `wait` is 5s by default.
      parameters:
        - $ref: "#/components/parameters/view"
        - $ref: "#/components/parameters/cursor"
        - $ref: "#/components/parameters/limit"
        - $ref: "#/components/parameters/wait"
      responses:
        "200":
          description: A page.
          content:
            application/json:
              schema:
                type: object
                required: [view, window_end, status, results, next]
                properties:
                  view: {type: string}
                  window_end: {type: [integer, "null"], format: int64, description: "Null if no window has ended yet, or all keys have been cleared since."}
                  status: {$ref: "#/components/schemas/Finality"}
                  results: {type: array, items: {$ref: "#/components/schemas/ViewResult"}}
                  next: {type: [string, "null"]}
        default: {$ref: "#/components/responses/Problem"}

  /v1/views/{view}/alerts:
    get:
      operationId: streamAlerts
      x-right: read
      summary: A view's alerts as server-sent events, ordered by `window_end` and then by key.
      description: |
        Ids, and events of the types `position`, `problem` and `end`, are as in `/v1/results`. The stream goes on through all versions of the view. After the closing alerts of a dropped view, the problem is `not-found`.
        An event of type `incomplete` names the window ends, `from` up to `until`, whose alerts may be missing or wrong after an accepted loss.
      parameters:
        - $ref: "#/components/parameters/view"
        - {name: from, in: query, description: "Only windows that end at this time or later, of any version; by default, the open ones.", schema: {$ref: "#/components/schemas/Time"}}
        - {name: to, in: query, description: "Only windows that end before this time; by default, no end.", schema: {$ref: "#/components/schemas/Time"}}
        - {name: Last-Event-ID, in: header, description: Wins over `from`., schema: {type: string}}
      responses:
        "200":
          description: The `data` of each event without a type is a result whose grade differs from that of the window before. In a view without GROUP BY, it is the result of an event that has a grade.
          content: {text/event-stream: {schema: {oneOf: [{$ref: "#/components/schemas/ViewResult"}, {$ref: "#/components/schemas/EventResult"}]}}}
        "204": {description: "`Last-Event-ID` is already at `to`."}
        default: {$ref: "#/components/responses/Problem"}

  /v1/status:
    get:
      operationId: getStatus
      x-right: read
      summary: How this node is, and what it knows of the cluster.
      responses:
        "200":
          description: The status.
          content: {application/json: {schema: {$ref: "#/components/schemas/Status"}}}
        default: {$ref: "#/components/responses/Problem"}

  /v1/cluster:
    get:
      operationId: getCluster
      x-right: read
      summary: Asks every node how it is. This takes up to 1.2 seconds.
      responses:
        "200":
          description: The nodes. Their clocks are given relative to the median of the trusted ones, or else to the time that was last believed.
          content: {application/json: {schema: {$ref: "#/components/schemas/Members"}}}
        default: {$ref: "#/components/responses/Problem"}

  /v1/gateways:
    get:
      operationId: getGateways
      x-right: read
      summary: Asks every node about its gateways. This takes up to 2 seconds.
      parameters:
        - {name: local, in: query, description: "Only `links`, which are this node's.", schema: {type: boolean, default: false}}
      responses:
        "200":
          description: Counts are those of the connections that are open now.
          content: {application/json: {schema: {$ref: "#/components/schemas/Gateways"}}}
        default: {$ref: "#/components/responses/Problem"}

  /v1/members:
    get:
      operationId: listMembers
      x-right: read
      summary: Each node's state, the copies that are missing, and which single failure would stall finals.
      parameters:
        - {name: reached, in: query, schema: {type: array, items: {type: string}}, description: "Nodes that the caller knows to run. If they don't answer this node, the diagnosis calls them cut off."}
      responses:
        "200":
          description: The members, as this node sees them. A node that does not answer counts as down.
          content: {application/json: {schema: {$ref: "#/components/schemas/Members"}}}
        default: {$ref: "#/components/responses/Problem"}

  /v1/found:
    post:
      operationId: found
      x-right: administer
      summary: Make a new cluster of running nodes whose data folders are empty.
      description: >-
        Every node must answer within five seconds. If not, the answer is 503, and the call may be repeated. It is 409 with the
        code `already-founded` if a node belongs to a cluster, and with `wrong-code` if no waiting node shows the code.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [code]
              properties:
                code: {type: string, maxLength: 64, description: "The `found_code` in the status of any waiting node."}
                identity: {type: string, description: "For `recover cold-store`: the nodes become this cluster of their cold store."}
                cold: {type: string, description: "With `identity`: the URL that the node's setting `cold` must have."}
                reached: {type: object, description: "With `identity`: how far the command has seen the store's series go. The node must see as much."}
      responses:
        "200":
          description: The cluster is founded. Its nodes are ready some seconds later.
          content:
            application/json:
              schema:
                type: object
                required: [detail]
                properties:
                  detail: {type: string}
        default: {$ref: "#/components/responses/Problem"}

  /v1/members/add:
    post:
      operationId: addMembers
      x-right: administer
      summary: Add nodes. It returns once all nodes must agree to it, and the new ones may then be started.
      description: Repeating it is safe, at any node. 409 says why it is refused, and 503 that it can't be decided now, as during a stall.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [nodes]
              properties:
                nodes:
                  type: array
                  items:
                    type: object
                    required: [name, region, peer, client]
                    properties: {name: {type: string}, region: {type: string}, zone: {type: [string, "null"]}, peer: {type: string}, client: {type: string}}
                dry_run: {type: boolean}
      responses:
        "200":
          description: What moves.
          content: {application/json: {schema: {$ref: "#/components/schemas/Effect"}}}
        default: {$ref: "#/components/responses/Problem"}

  /v1/members/remove:
    post:
      operationId: removeMembers
      x-right: administer
      summary: Begin to remove nodes. They are `leaving` until their work and history have moved.
      description: Repeating it is safe, at any node. 409 says why it is refused, and 503 that it can't be decided now, as during a stall.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [nodes]
              properties: {nodes: {type: array, items: {type: string}}, dry_run: {type: boolean}}
      responses:
        "200":
          description: What moves.
          content: {application/json: {schema: {$ref: "#/components/schemas/Effect"}}}
        default: {$ref: "#/components/responses/Problem"}

  /v1/configure:
    post:
      operationId: configure
      x-right: administer
      summary: Change `keep`, or where copies go. `moving` is true in status and in the list of members until they have arrived.
      description: Repeating it is safe, at any node. 409 says why it is refused, and 503 that it can't be decided now, as during a stall.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [settings]
              properties:
                settings:
                  type: object
                  description: "`keep`, `survive`, `owner_regions`, `region.NAME` or `zone.NODE`. All are changed, or none."
                  additionalProperties: {type: string}
                  example: {survive: two-nodes, region.sydney: "tokyo:105,singapore:92"}
                dry_run: {type: boolean}
      responses:
        "200":
          description: What moves, and `survive`, `survives` and `owner_regions` as they will be afterwards.
          content: {application/json: {schema: {$ref: "#/components/schemas/Effect"}}}
        default: {$ref: "#/components/responses/Problem"}

  /v1/sql:
    post:
      operationId: runStatements
      x-right: administer
      summary: Add fields, and make and drop views. All statements take effect, or none. The answer comes once they are in force on every node.
      description: 400 has the `line` and `column` of a fault. After 503 they may still take effect.
      parameters:
        - {name: Idempotency-Key, in: header, schema: {type: string}, description: "The same statements under the same key take effect only once, whichever nodes are asked."}
      requestBody:
        required: true
        content: {text/plain: {schema: {type: string, example: ALTER TABLE events ADD COLUMN card STRING}}}
      responses:
        "200":
          description: All fields and views.
          content:
            application/json:
              schema:
                type: object
                required: [fields, views]
                properties:
                  fields: {$ref: "#/components/schemas/Fields"}
                  views: {$ref: "#/components/schemas/Views"}
                  restarted: {type: array, items: {type: string}, description: The views whose counts these statements have started again.}
                  ungraded:
                    type: array
                    description: For each new view whose name was dropped earlier, the time before `since` whose events no version grades.
                    items: {type: object, properties: {view: {type: string}, from: {type: integer, format: int64}, until: {type: integer, format: int64}}}
        default: {$ref: "#/components/responses/Problem"}

  /v1/fields:
    get:
      operationId: listFields
      x-right: read
      summary: The added fields, in the order in which they were added.
      responses:
        "200": {description: The fields., content: {application/json: {schema: {$ref: "#/components/schemas/Fields"}}}}
        default: {$ref: "#/components/responses/Problem"}

  /v1/views:
    get:
      operationId: listViews
      x-right: read
      summary: The views, in the order in which they were made.
      responses:
        "200": {description: The views., content: {application/json: {schema: {$ref: "#/components/schemas/Views"}}}}
        default: {$ref: "#/components/responses/Problem"}

  /v1/members/gone:
    post:
      operationId: declareGone
      x-right: administer
      summary: Tell this node that the disks of some nodes are lost. It works during a stall.
      description: >-
        It acts on this node alone, so call it on every node, and again until finals resume. `members remove --gone` and `recover` do that.
        The node first asks all others what their disks have, which takes up to 1.2 seconds. 409 says that a named node answered
        and still has its data. With `accept_loss`, the members then record the loss by themselves, and each closes its clients' connections as it restarts its engine.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [nodes]
              properties:
                nodes: {type: array, items: {type: string}}
                accept_loss: {type: boolean, description: Go on even if saved events may be on those disks alone. `nodes` may then be empty.}
                repeated:
                  type: boolean
                  description: >-
                    The same call was accepted before, so a named node that has been filled again since is not refused.
                    Keep the names the same until finals resume. A node that has been heard since the first call is never marked as gone.
                run: {type: integer, format: int32, description: "Any number but 0 that is the same in all repeats, and differs from that of an earlier word. One run records at most one loss. `accept_loss` needs it, except in a dry run."}
                back: {type: array, items: {type: string}, description: The named nodes that have answered the caller meanwhile. They are not marked as gone either.}
                identity: {type: string, description: "Whose history goes on, if the loss needs a new identity and the cold store has several."}
                dry_run: {type: boolean}
      responses:
        "200":
          description: Whether it was done. It is not if saved events are at risk and the loss is not accepted.
          content:
            application/json:
              schema:
                type: object
                required: [declared, lanes_without_majority, at_risk, unheard]
                properties:
                  declared: {type: boolean}
                  new_identity: {type: boolean, description: "Whether the cluster would go on under a new identity."}
                  lanes_without_majority: {type: array, items: {type: string}}
                  at_risk:
                    type: array
                    description: >-
                      The times of the saved events that may be on those disks alone. A lane without a majority has an item
                      with no `until`. Items with `until` are older history that no node which answered has. A `from` of 0 is the lane's beginning.
                      A `from` of 2^60 is the end of a closed lane, after which it has no events.
                    items:
                      type: object
                      required: [lane, from]
                      properties: {lane: {type: string}, from: {$ref: "#/components/schemas/Time"}, until: {$ref: "#/components/schemas/Time"}}
                  losses: {type: integer, description: How many losses the cluster has recorded so far.}
                  incomplete:
                    type: array
                    description: The windows that those have left incomplete, each from `from` up to `until`.
                    items:
                      type: object
                      required: [from, until]
                      properties: {from: {$ref: "#/components/schemas/Time"}, until: {$ref: "#/components/schemas/Time"}}
                  unfinished: {type: boolean, description: Some node stands still until a loss has been recorded.}
                  waits_for: {type: string, description: "What keeps a loss from being recorded, if one has to be."}
                  unheard: {type: array, items: {type: string}, description: The members that were not named and did not answer. No loss is acted on until they do.}
        default: {$ref: "#/components/responses/Problem"}

  /metrics:
    get:
      operationId: getMetrics
      x-right: read
      summary: This node's metrics.
      responses:
        "200": {description: Prometheus text., content: {text/plain: {}}}
        default: {$ref: "#/components/responses/Problem"}

  /healthz:
    get:
      operationId: checkHealth
      security: []
      summary: Whether the node's loop is turning.
      responses:
        "200":
          description: It is.
          content: {application/json: {schema: {type: object, properties: {alive: {const: true}}}}}

  /readyz:
    get:
      operationId: checkReadiness
      security: []
      summary: Whether the node is ready. 503, with the reason, if it is not.
      responses:
        "200":
          description: It is.
          content: {application/json: {schema: {type: object, properties: {ready: {const: true}}}}}
        default: {$ref: "#/components/responses/Problem"}

  /wholez:
    get:
      operationId: checkWholeness
      security: []
      summary: Whether the node is ready, and has all the history that it should hold. 503, with a reason, if not.
      responses:
        "200":
          description: It is whole.
          content: {application/json: {schema: {type: object, properties: {whole: {const: true}}}}}
        default: {$ref: "#/components/responses/Problem"}

  /v1/nodes/{name}/address:
    put:
      operationId: moveNode
      x-right: administer
      summary: Tell this node that a peer has a new address.
      parameters: [{$ref: "#/components/parameters/name"}]
      requestBody:
        required: true
        content:
          application/json:
            schema: {type: object, required: [peer, client], properties: {peer: {type: string}, client: {type: string}}}
      responses:
        "204": {$ref: "#/components/responses/Done"}
        default: {$ref: "#/components/responses/Problem"}

  /v1/clock/accept:
    post:
      operationId: acceptClockJump
      x-right: administer
      summary: Believe a jump of most clocks. The other nodes follow within seconds.
      description: A jump ahead closes every window that it passes, and that can't be taken back.
      responses:
        "200":
          description: What was accepted.
          content:
            application/json:
              schema:
                type: object
                required: [accepted_jump]
                properties:
                  accepted_jump: {type: integer, format: int64, description: "Microseconds ahead, or 0 if this node sees no jump."}
        default: {$ref: "#/components/responses/Problem"}

  /v1/history:
    get:
      operationId: summarizeHistory
      x-right: read
      summary: The cluster's members and losses, and the series of which this node has history.
      responses:
        "200": {$ref: "#/components/responses/History"}
        default: {$ref: "#/components/responses/Problem"}

  /v1/history/{series}:
    get:
      operationId: getHistoryExtent
      x-right: read
      summary: The positions of a lane or an archive that this node has.
      parameters:
        - {name: series, in: path, required: true, schema: {type: string}, example: lane-0}
      responses:
        "200": {$ref: "#/components/responses/History"}
        default: {$ref: "#/components/responses/Problem"}

  /v1/history/{series}/boundary:
    get:
      operationId: seekHistory
      x-right: read
      summary: The last known boundary whose reach and frontier are below these times.
      parameters:
        - {name: series, in: path, required: true, schema: {type: string}, example: lane-0}
        - {name: reach, in: query, required: true, schema: {type: integer}}
        - {name: frontier, in: query, required: true, schema: {type: integer}}
      responses:
        "200": {$ref: "#/components/responses/History"}
        default: {$ref: "#/components/responses/Problem"}

  /v1/history/{series}/blocks:
    get:
      operationId: getHistoryBlocks
      x-right: read
      summary: Stored blocks from a position on, less the first `skip` there, until they have `limit` bytes (at most 1 MiB).
      parameters:
        - {name: series, in: path, required: true, schema: {type: string}, example: lane-0}
        - {name: position, in: query, required: true, schema: {type: integer}}
        - {name: skip, in: query, required: true, schema: {type: integer}}
        - {name: limit, in: query, schema: {type: integer}}
      responses:
        "200": {$ref: "#/components/responses/History"}
        default: {$ref: "#/components/responses/Problem"}

  /v1/cold/upload:
    post:
      operationId: uploadNow
      x-right: administer
      summary: Have this node upload what the cold store lacks now, and not within minutes.
      description: It answers at once. The node also looks for the objects of all its files, and `stored_before` is earlier or null meanwhile. Repeat it on every node until `stored_before` has passed the time that you need.
      responses:
        "200":
          description: How far this node's history is known to be in the store.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/ColdStatus"}
        default: {$ref: "#/components/responses/Problem"}

  /v1/adopt:
    post:
      operationId: adoptFolder
      x-right: administer
      summary: Say that this node's data folder, which it has found to be a copy, was only moved.
      description: >
        If the folder is in fact an older backup, finals may silently lack the events since.
        It gives 409 unless the node's `folder` is `copy` and the code is right. `recover moved` calls it on each node.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [code]
              properties:
                code: {type: string, description: "The `adopt_code` in this node's status. It works once."}
      responses:
        "200":
          description: The node has saved that its folder is current.
          content:
            application/json:
              schema:
                type: object
                required: [adopted]
                properties:
                  adopted: {type: string, description: The node's name.}
        default: {$ref: "#/components/responses/Problem"}

  /v1/faults/clock:
    post:
      operationId: breakClock
      x-right: administer
      summary: Break or repair this node's clock. Simulated clusters only.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              minProperties: 1
              properties:
                jump_ms: {type: integer}
                drift_ppm: {type: integer}
                widen_ms: {type: integer, description: The half-width that the clock declares.}
                freeze: {type: boolean}
                reset: {type: boolean}
      responses:
        "204": {$ref: "#/components/responses/Done"}
        default: {$ref: "#/components/responses/Problem"}

  /v1/faults/cut:
    post:
      operationId: cutNodes
      x-right: administer
      summary: Drop this node's traffic between `nodes` and the rest; none heals. Simulated clusters only.
      requestBody:
        required: true
        content:
          application/json:
            schema: {type: object, required: [nodes], properties: {nodes: {type: array, items: {type: string}}}}
      responses:
        "204": {$ref: "#/components/responses/Done"}
        default: {$ref: "#/components/responses/Problem"}

  /v1/faults/slow:
    post:
      operationId: slowNode
      x-right: administer
      summary: Delay what this node sends to others; 0 heals. Simulated clusters only.
      requestBody:
        required: true
        content:
          application/json:
            schema: {type: object, required: [ms], properties: {ms: {type: integer, minimum: 0}}}
      responses:
        "204": {$ref: "#/components/responses/Done"}
        default: {$ref: "#/components/responses/Problem"}

  /v1/nodes/{name}/faults/{fault}:
    post:
      operationId: passFaultOn
      x-right: administer
      summary: Pass a call to `/v1/faults/{fault}` on to another node. Simulated clusters only.
      parameters:
        - $ref: "#/components/parameters/name"
        - {name: fault, in: path, required: true, schema: {enum: [clock, cut, slow]}}
      requestBody: {required: true, content: {application/json: {schema: {type: object}}}}
      responses:
        "204": {$ref: "#/components/responses/Done"}
        default: {$ref: "#/components/responses/Problem"}

components:
  securitySchemes:
    token: {type: http, scheme: bearer}

  parameters:
    allow_stale: {name: allow_stale, in: query, description: "Answer a read of the present even while some lane may be saving events out of reach, in place of a 503.", schema: {type: boolean, default: false}}
    cursor: {name: cursor, in: query, description: "The `next` of the page before, from any node. Only a null `next` ends the list, even after a short page.", schema: {type: string}}
    window: {name: window, in: path, required: true, description: A window's start., schema: {$ref: "#/components/schemas/Time"}}
    key: {name: key, in: path, required: true, schema: {$ref: "#/components/schemas/Key"}}
    name: {name: name, in: path, required: true, schema: {$ref: "#/components/schemas/Name"}}
    view: {name: view, in: path, required: true, schema: {type: string}}
    wait: {name: wait, in: query, description: "How long to wait for a final answer, up to 1h.", schema: {type: string}, example: 5s}
    local: {name: local, in: query, description: "Only this node's own computation, or 421.", schema: {type: boolean, default: false}}
    limit: {name: limit, in: query, description: "More than 10,000 gives 10,000.", schema: {type: integer, minimum: 1, default: 1000}}

  responses:
    History:
      description: Bytes for `audit --url` and `checkpoint --url` of the same release.
      content:
        application/octet-stream:
          schema: {type: string}
    Done: {description: Done.}
    Receipts:
      description: A receipt for each event, in the same order. 200 if all were saved, else 207.
      content: {application/json: {schema: {type: array, items: {$ref: "#/components/schemas/Receipt"}}}}
    Results:
      description: "An array for `Accept: application/json`, and otherwise one result to a line."
      content:
        application/json: {schema: {type: array, items: {$ref: "#/components/schemas/Result"}}}
        application/x-ndjson: {schema: {$ref: "#/components/schemas/Result"}}
    Problem:
      description: The call failed as a whole.
      content: {application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}}

  schemas:
    FileProgress:
      type: object
      required: [events, ids, round, from, to, sent, saved, losses]
      properties:
        events: {type: integer, format: int64, description: "A hash of the events that the sender's options make of the file."}
        ids: {type: integer, format: int64, description: "The same for their keys, kinds and ids."}
        round: {type: integer, format: int64, description: "It rises with each `--again`."}
        from: {type: integer, format: int64, description: "The first event that is about to be sent, counted from 0."}
        to: {type: integer, format: int64, description: "The one after the last."}
        sent: {$ref: "#/components/schemas/Time"}
        saved: {type: integer, format: int64, description: "All events before this one are saved."}
        losses: {type: integer, format: int64, description: "How many losses had been accepted when the sender began."}
    SentFile:
      type: object
      required: [now, losses, token, entries]
      properties:
        now: {type: integer, format: int64, description: "This node's time, or 0 if it knows none."}
        losses: {type: integer, description: "How many losses have been accepted."}
        token: {type: string, description: "The name of the caller's. Take `saved` only from its entries, since any token can write any."}
        entries:
          type: array
          items:
            type: object
            required: [time, token, progress]
            properties:
              time: {$ref: "#/components/schemas/Time"}
              token: {type: string}
              progress: {$ref: "#/components/schemas/FileProgress"}
    ColdStatus:
      type: object
      required: [stored_before, lag, problems]
      properties:
        stored_before: {type: [integer, "null"], format: int64, description: The cold store has all that this node's disk has of earlier times.}
        lag: {type: integer, format: int64, description: How many microseconds the oldest of the rest has been waiting.}
        problems: {type: array, items: {type: string}, description: Why the last attempts have failed.}

    Time: {type: integer, format: int64}
    Name: {type: string, pattern: "^[ -~]{1,64}$"}
    Key: {type: string, minLength: 1, maxLength: 256, description: "Up to 256 bytes of UTF-8, with no control character."}
    Grade: {enum: [certain, likely, possible]}
    Finality:
      enum: [provisional, incomplete, final]
      description: "`incomplete` takes the place of `final` where an operator has accepted a loss of events. The answer is computed from those that are left, and never becomes final."
    IncompleteSpan:
      type: object
      description: Windows whose pairs are incomplete for every key. Their totals may be final.
      required: [from, until, totals, pairs]
      properties:
        from: {$ref: "#/components/schemas/Time", description: The first of the windows.}
        until: {$ref: "#/components/schemas/Time", description: The first window after them.}
        totals: {type: object, properties: {status: {$ref: "#/components/schemas/Finality"}}}
        pairs: {type: object, properties: {status: {$ref: "#/components/schemas/Finality"}}}
    Count: {type: integer, format: int64, minimum: 0}
    Cents: {type: integer, format: int64}
    Sum: {type: integer, description: "Cents, exact however large. Beyond 92 million events it may need more than 64 bits."}

    Event:
      type: object
      description: It needs `sent` or its own stamp. With neither it is `malformed`, since a resend could count twice. A member that is null is absent.
      required: [id, key, kind]
      anyOf: [{required: [sent]}, {required: [earliest, latest]}]
      additionalProperties: {type: [string, integer, boolean, "null"], description: "A field that `ALTER TABLE` has added. Any other member makes the event `malformed`."}
      dependentRequired: {earliest: [latest], latest: [earliest]}
      properties:
        id: {$ref: "#/components/schemas/Name"}
        key: {$ref: "#/components/schemas/Key"}
        kind: {type: string, description: "`authorization` or `signal`, unless the settings rename them."}
        amount: {type: [integer, "null"], format: int64, exclusiveMinimum: -100000000000, exclusiveMaximum: 100000000000, description: "An authorization has one, and a signal none."}
        device: {oneOf: [{$ref: "#/components/schemas/Key"}, {type: "null"}]}
        sent: {oneOf: [{$ref: "#/components/schemas/Time"}, {type: "null"}], description: "The time of the first attempt, the same on every resend. It must be within a horizon of the present."}
        earliest: {oneOf: [{$ref: "#/components/schemas/Time"}, {type: "null"}]}
        latest: {oneOf: [{$ref: "#/components/schemas/Time"}, {type: "null"}]}

    Fields:
      type: array
      items: {type: object, required: [name, type], properties: {name: {type: string}, type: {enum: [STRING, BIGINT, BOOLEAN]}}}
    Views:
      type: array
      items:
        type: object
        required: [name, version, sql, since, first_window_end, step, size, key, values]
        properties:
          name: {type: string}
          version: {type: integer}
          sql: {type: string}
          first_window_end: {$ref: "#/components/schemas/Time", description: Earlier windows are those of earlier versions.}
          since: {$ref: "#/components/schemas/Time", description: Events with earlier midpoints are left out.}
          step: {type: integer, format: int64, description: "From one window's end to the next, in microseconds."}
          size: {type: integer, format: int64, description: "A window's length, in microseconds."}
          key: {type: array, items: {type: string}, description: The columns that it groups or partitions by.}
          values: {type: array, items: {type: string}, description: The names of its values.}
          per_event: {const: true, description: "Present if it gives a result for each event. That comes with the step which holds the event's `latest`."}
          range: {type: integer, format: int64, description: "Only with `per_event`: how far OVER looks back in microseconds, or 0."}

    Receipt:
      type: object
      required: [id, status]
      properties:
        id: {type: [string, "null"]}
        status: {enum: [saved, refused, unknown]}
        earliest: {$ref: "#/components/schemas/Time"}
        latest: {$ref: "#/components/schemas/Time"}
        window: {$ref: "#/components/schemas/Time"}
        code: {enum: [malformed, too-uncertain, past-horizon, frontier-passed, in-the-future, clock-untrusted, overloaded, disk-full, unavailable]}
        identity: {type: string, description: "That of the cluster which has saved it."}
        detail: {type: string}
        busy:
          type: object
          description: "With `overloaded`, if only this key gets too many events, or without `key` this partition. Send those more slowly, and not to another node."
          required: [partition]
          properties: {partition: {type: integer}, key: {type: string}}

    CountedEvent:
      type: object
      required: [id, key, kind, earliest, latest, window]
      additionalProperties: {type: [string, integer, boolean], description: An added field.}
      properties:
        fields: {type: object, additionalProperties: {type: [string, integer, boolean]}, description: "The added fields that are named `window`, `status`, `complete_before`, `pairs` or `fields`."}
        complete_before: {$ref: "#/components/schemas/CompleteBefore"}
        id: {$ref: "#/components/schemas/Name"}
        key: {$ref: "#/components/schemas/Key"}
        kind: {type: string}
        amount: {$ref: "#/components/schemas/Cents"}
        device: {$ref: "#/components/schemas/Key"}
        earliest: {$ref: "#/components/schemas/Time"}
        latest: {$ref: "#/components/schemas/Time"}
        window: {$ref: "#/components/schemas/Time"}
        status: {$ref: "#/components/schemas/Finality", description: "In a look-up. While it is provisional, another copy may yet count instead."}
        pairs: {$ref: "#/components/schemas/PairCounts"}

    Result:
      type: object
      required: [key, window, computed_by, totals, pairs]
      properties:
        key: {$ref: "#/components/schemas/Key"}
        window: {$ref: "#/components/schemas/Time"}
        computed_by: {type: string}
        complete_before: {$ref: "#/components/schemas/CompleteBefore"}
        pairs: {$ref: "#/components/schemas/PairCounts"}
        totals: {$ref: "#/components/schemas/Totals"}

    ViewKeys:
      type: array
      minItems: 1
      maxItems: 256
      items:
        type: object
        required: [view, key]
        additionalProperties: false
        properties: {view: {type: string}, key: {type: array, items: {type: [string, integer]}, description: One value for each column of GROUP BY.}}
    ViewResult:
      type: object
      required: [view, version, key, window_start, window_end, status, grade, values]
      properties:
        view: {type: string}
        version: {type: integer, description: "Counts the statements that have defined the view's name, from 1."}
        key: {type: array, items: {type: [string, integer]}}
        window_start: {$ref: "#/components/schemas/Time"}
        window_end: {$ref: "#/components/schemas/Time"}
        status: {$ref: "#/components/schemas/Finality"}
        grade: {enum: [certain, likely, possible, none]}
        partial: {const: true, description: "Present if the window starts before the view's `since`."}
        closing: {const: true, description: "Present if the alert clears its key because the view was dropped, or replaced by one with another key. Its window is empty."}
        values:
          type: object
          additionalProperties:
            type: object
            required: [value, low, high]
            properties: {value: {type: [number, "null"]}, low: {type: [number, "null"]}, high: {type: [number, "null"]}}
        complete_before: {$ref: "#/components/schemas/CompleteBefore"}
    EventResult:
      type: object
      required: [view, version, id, key, kind, earliest, latest, status, grade, values]
      properties:
        view: {type: string}
        version: {type: integer}
        id: {type: string}
        key: {$ref: "#/components/schemas/Key"}
        kind: {type: string}
        earliest: {$ref: "#/components/schemas/Time"}
        latest: {$ref: "#/components/schemas/Time"}
        status: {$ref: "#/components/schemas/Finality"}
        grade: {enum: [certain, likely, possible]}
        partial: {const: true, description: "Present if its frame starts before the view's `since`."}
        values:
          type: object
          additionalProperties:
            type: object
            description: A string has no bounds.
            required: [value]
            properties: {value: {type: [number, string, "null"]}, low: {type: [number, "null"]}, high: {type: [number, "null"]}}

    KeyTotals:
      type: object
      required: [key, window, computed_by, totals]
      properties:
        key: {$ref: "#/components/schemas/Key"}
        window: {$ref: "#/components/schemas/Time"}
        computed_by: {type: string}
        complete_before: {$ref: "#/components/schemas/CompleteBefore"}
        totals: {$ref: "#/components/schemas/Totals"}

    Totals:
      type: object
      required: [status, count, sum, sum_low, sum_high, signals]
      properties:
        status: {$ref: "#/components/schemas/Finality"}
        count: {$ref: "#/components/schemas/Count"}
        sum: {$ref: "#/components/schemas/Sum"}
        sum_low: {$ref: "#/components/schemas/Sum"}
        sum_high: {$ref: "#/components/schemas/Sum"}
        signals: {$ref: "#/components/schemas/Count"}

    CompleteBefore:
      type: integer
      format: int64
      description: >-
        Present exactly if a part of the answer is provisional. It is the frontier of the node that computed it, or 0 if
        that has none. Every event with a lower `earliest` is included. If it is old, that node is cut off or behind, finals are stalled,
        or the answer may lack events of an accepted loss.

    PairCounts:
      type: object
      required: [status, certain, likely, possible]
      properties:
        status: {$ref: "#/components/schemas/Finality"}
        certain: {$ref: "#/components/schemas/Count"}
        likely: {$ref: "#/components/schemas/Count"}
        possible: {$ref: "#/components/schemas/Count"}
        digest: {type: string, pattern: "^[0-9a-f]{16}$", description: "In every result. A checksum against accidents. Against a producer that chooses its ids, use getPairsHash."}

    Clock:
      type: object
      required: [earliest, latest, trusted]
      properties:
        earliest: {type: [integer, "null"], format: int64}
        latest: {type: [integer, "null"], format: int64}
        trusted: {type: boolean}
        narrowed:
          type: object
          description: The part of the interval that its peers' clocks leave, which it stamps with. Absent if it is not trusted.
          required: [earliest, latest]
          properties: {earliest: {type: integer, format: int64}, latest: {type: integer, format: int64}}

    Gateways:
      type: object
      properties:
        connected: {type: integer}
        witnesses: {type: integer, description: Those whose clocks some node counts.}
        outvoted: {type: integer, description: Those whose clocks most witnesses contradict.}
        events: {type: integer, format: int64}
        restamped: {type: integer, format: int64, description: Events that a node stamped again.}
        passed_over: {type: integer, format: int64, description: Times that a node went on without a gateway.}
        regions: {type: object, additionalProperties: {$ref: "#/components/schemas/Gateways"}, description: The six sums above for each region.}
        worst: {type: array, maxItems: 10, items: {$ref: "#/components/schemas/Gateway"}, description: "The outvoted, and then by the share stamped again."}
        unanswered: {type: array, items: {type: string}, description: The nodes that are not in these sums.}
        had_gateways: {type: boolean, description: Whether any has connected to one of these nodes since that started.}
        links: {type: array, items: {$ref: "#/components/schemas/Gateway"}}
    Gateway:
      type: object
      required: [name, region, witness, outvoted, events, restamped, passed_over]
      properties:
        name: {type: string}
        region: {type: string}
        node: {type: [string, "null"], description: The one that takes its events.}
        sending: {type: boolean, description: Whether this link takes its events.}
        awaited: {type: boolean, description: Whether this node waits for its frontier.}
        witness: {type: boolean}
        outvoted: {type: boolean}
        events: {type: integer, format: int64}
        restamped: {type: integer, format: int64}
        passed_over: {type: integer, format: int64}
    Status:
      type: object
      required: [node, ready, frontier, held_back_by]
      properties:
        node: {type: string}
        region: {type: string}
        zone: {type: [string, "null"]}
        survive: {enum: [one, two-nodes, two-regions], description: What the cluster is laid out to survive.}
        survives: {enum: [none, one, two-nodes, two-regions], description: "The highest level that it meets now, if stand-ins have replaced the nodes that are away."}
        survives_nodes: {type: integer, description: How many more nodes may fail at once without stopping finals.}
        survives_regions: {type: integer, description: The same for regions.}
        could_survive: {type: [string, "null"], description: "The higher level that `survive=auto` would give a cluster that has grown. Otherwise null."}
        moving: {type: boolean, description: "Holders or owners are moving after `/v1/configure`. Meanwhile `survives` is no more than the old placement did."}
        holders: {type: integer, description: How many voters each lane has.}
        owner_regions: {type: array, items: {type: string}, description: The regions that compute keys when all are well.}
        ready: {type: boolean}
        not_ready: {type: array, items: {type: string}, description: Why not.}
        gateway_links: {type: integer, description: How many gateways are connected to this node.}
        had_gateways: {type: boolean, description: Whether any has connected since it started.}
        found_code: {type: [string, "null"], description: "What `/v1/found` needs. Null unless the node waits for a cluster to be founded."}
        identity: {type: [string, "null"], description: "Its cluster's, as eight hexadecimal digits. Null while it belongs to none."}
        parent: {type: [string, "null"], description: "The identity from which that one was restored. Null if it was founded."}
        whole: {type: boolean, description: "It is ready, has all the history that it should hold, and has learnt since it started who holds every running lane."}
        missing: {type: array, items: {type: string}, description: The history that it still lacks.}
        folder:
          enum: [current, copy, old-copy, catching-up]
          description: >
            Whether its data folder is the one that it last wrote. With `copy` or `old-copy`, one of its lanes waits for
            other holders or for an operator. Only a `copy` can be adopted.
        adopt_code: {type: [string, "null"], description: "What `POST /v1/adopt` needs. Null unless `folder` is `copy`."}
        cold: {oneOf: [{$ref: "#/components/schemas/ColdStatus"}, {type: "null"}], description: Null unless the setting `cold` is set.}
        history_scrub:
          description: How far the reading of all history files has come, for `lanes` and for `archives`.
          type: object
          additionalProperties:
            type: object
            properties:
              age: {type: [integer, "null"], format: int64, description: "How many microseconds ago the last complete pass began. Any older damage has been found."}
              unread_before: {type: object, additionalProperties: {type: integer, format: int64}, description: "For each series that the present pass has not finished, the position down to which it has been read."}
        state: {enum: [joining, active, leaving, removed]}
        frontier: {type: [integer, "null"], format: int64, description: "The cluster's, as known here."}
        now: {type: [integer, "null"], format: int64, description: This node's best idea of the true time.}
        held_back_by: {type: array, items: {type: string}}
        incomplete: {type: array, items: {$ref: "#/components/schemas/IncompleteSpan"}, description: "The windows that accepted losses have left incomplete, oldest first. The last may end in the future."}
        clock_jump: {type: integer, format: int64, description: "How many microseconds ahead most clocks have jumped, while that is too far to be believed. Otherwise 0."}
        witnesses_span_regions: {type: array, items: {type: string}, description: "The regions that are so small that their nodes' witnesses include nodes of other regions. `clock_faults` counts the wrong clocks among all of a node's witnesses."}
        owner_caught_up: {type: boolean}
        trouble: {enum: [disk-full, starved, slow-disk, sluggish, busy, slow-link, null], description: "What is wrong with this node, even if all nodes have the same."}
        impaired:
          description: The nodes whose work others do because they are in trouble, each with that trouble.
          type: object
          additionalProperties: {enum: [disk-full, starved, slow-disk, sluggish, busy, slow-link]}
        simulated: {type: boolean}
        clock: {$ref: "#/components/schemas/Clock"}
        holds: {type: object, additionalProperties: {$ref: "#/components/schemas/Time"}}
        holds_placed_by:
          description: For each hold, the name of the token that placed it or last moved it.
          type: object
          additionalProperties: {type: string}
        refused: {type: object, additionalProperties: {$ref: "#/components/schemas/Count"}}
        settings: {type: object, additionalProperties: {type: string}}
        lanes:
          type: array
          items:
            type: object
            properties:
              lane: {type: string}
              leads: {type: boolean}
              caught_up: {type: boolean}
              committed: {type: integer, format: int64}
              holders: {type: array, items: {type: string}, description: The nodes that vote in the lane now.}

    Members:
      type: object
      required: [version, whole, nodes, removed, missing_copies, stalls, single_points_of_failure]
      properties:
        seen_from: {type: string}
        version: {type: integer, description: How many changes to the members there have been.}
        replicas: {type: integer, description: How many owners each partition has.}
        survive: {enum: [one, two-nodes, two-regions], description: What the cluster is laid out to survive.}
        survives: {enum: [none, one, two-nodes, two-regions], description: "The highest level that it meets now, by the copies that work."}
        survives_nodes: {type: integer, description: How many more nodes may fail at once without stopping finals.}
        survives_regions: {type: integer, description: The same for regions.}
        could_survive: {type: [string, "null"], description: "The higher level that `survive=auto` would give a cluster that has grown. Otherwise null."}
        moving: {type: boolean, description: "Holders or owners are moving after `/v1/configure`. Meanwhile `survives` is no more than the old placement did."}
        holders: {type: integer, description: How many voters each lane has.}
        owner_regions: {type: array, items: {type: string}, description: The regions that compute keys when all are well.}
        whole: {type: boolean, description: "Whether every node answered and is whole, but for joining nodes that do not answer."}
        regions: {type: array, items: {type: string}}
        round_trip_ms: {type: array, items: {type: array, items: {type: integer}}, description: "Between the regions, in their order."}
        nodes:
          type: array
          items:
            type: object
            required: [name, region, http, state, answered, work]
            properties:
              name: {type: string}
              region: {type: string}
              zone: {type: [string, "null"]}
              http: {type: string}
              state: {enum: [joining, active, leaving]}
              answered: {type: boolean}
              ready: {type: boolean}
              whole: {type: boolean}
              spared: {type: boolean, description: "It has stepped aside as sluggish, which is routine."}
              has_data: {type: boolean, description: "False if its disk came back empty or unreadable, and has not been filled again."}
              version: {type: integer, description: How many of the changes it has heard of.}
              lanes: {type: integer, description: In how many lanes it votes.}
              partitions: {type: integer, description: For how many partitions it gives finals.}
              work: {type: array, items: {type: string}, description: What is under way there.}
              saved: {$ref: "#/components/schemas/Count"}
              refused: {$ref: "#/components/schemas/Count"}
              clock: {$ref: "#/components/schemas/Clock"}
        removed: {type: array, items: {type: string}}
        diagnosis:
          type: object
          description: What is wrong, by root cause, in the order in which to mend it.
          required: [summary, stalled, incidents]
          properties:
            summary: {type: string}
            stalled: {type: boolean, description: Whether finals wait on the nodes that answered.}
            incidents:
              type: array
              items:
                type: object
                required: [code, nodes, problem, cause, risk, data, steps]
                properties:
                  code: {type: string, description: "A stable name, such as `no-answer`. The other texts may change."}
                  nodes: {type: array, items: {type: string}, description: Where the cause lies.}
                  problem: {type: string}
                  cause: {type: string}
                  risk: {enum: [none, fewer-copies, unknown, at-risk], description: For events that were confirmed as saved.}
                  data: {type: string, description: The risk in words.}
                  steps:
                    type: array
                    description: What to try, the safest first. A command may be run only when its text says so.
                    items: {type: object, properties: {text: {type: string}, command: {type: [string, "null"]}}}
        missing_copies: {type: array, items: {type: string}}
        stalls: {type: array, items: {type: string}, description: Why finals stand still already.}
        warnings: {type: array, items: {type: string}, description: What to know before a node is restarted.}
        single_points_of_failure:
          type: array
          description: The nodes whose failure alone would stall finals.
          items:
            type: object
            required: [node, reasons]
            properties: {node: {type: string}, reasons: {type: array, items: {type: string}}}
        window: {type: integer, format: int64, description: "A window's length. Only `/v1/cluster` gives it."}
        time_to_final:
          type: array
          description: For recent windows, from their end until this node had final totals. Only `/v1/cluster` gives it.
          items:
            type: object
            properties: {window: {$ref: "#/components/schemas/Time"}, micros: {$ref: "#/components/schemas/Count"}}

    Effect:
      type: object
      required: [dry_run, partition_copies, partition_copies_moved, lane_copies_moved]
      properties:
        dry_run: {type: boolean}
        partition_copies: {type: integer, description: "The partitions, times the owners of each."}
        partition_copies_moved: {type: integer}
        lane_copies_moved: {type: integer}
        version: {type: integer, description: The list of members has the change from this version on.}
        keep: {type: string, description: "Only of `/v1/configure`: how long history is kept, or `0` for ever."}
        survive: {enum: [one, two-nodes, two-regions], description: "From here on: only of `/v1/configure`, and as in `Members` once the copies have moved."}
        survives: {enum: [none, one, two-nodes, two-regions]}
        survives_nodes: {type: integer}
        survives_regions: {type: integer}
        could_survive: {type: [string, "null"]}
        moving: {type: boolean, description: Whether holders or owners have yet to move.}
        holders: {type: integer}
        owner_regions: {type: array, items: {type: string}}

    Problem:
      type: object
      required: [type, title, status, code, detail, retry]
      properties:
        type: {type: string}
        title: {type: string}
        status: {type: integer}
        code: {type: string, description: "Stable: a receipt's code, or one such as `not-found`, `too-large` or `not-an-owner`."}
        detail: {type: string}
        field: {type: string, description: The parameter at fault.}
        line: {type: integer, description: "Of a fault in SQL, counted from 1."}
        column: {type: integer}
        looked_from: {$ref: "#/components/schemas/Time", description: "In a look-up's 404: copies that are stamped earlier were not searched."}
        final: {type: boolean, description: "In a look-up's 404: every frontier is over a horizon past `sent`, so no copy with that `sent` will ever be saved."}
        retry: {type: boolean, description: "Whether the same call may succeed later, or at another node."}
