openapi: 3.1.0
info:
  title: Theseus
  version: "1"
  description: |
    Atomic, durable objects. Any server answers any request, on its `--http` port.

    A failed write tells whether it may have been applied: after 503 it wasn't, and is safe
    to send again. After 504, a timeout or a broken connection it may have been, or may yet be.
    Resend it, or let a library or a proxy do so, only with an `Idempotency-Key`. Otherwise that is a second write.

    What can't be honoured is refused, and nothing is applied. That goes for a query that doesn't parse, and a parameter
    that is unknown or given twice. On a write it also goes for a range, a condition on a date, a `Content-Encoding`,
    a digest, a method override and `Theseus-TTL`.

    A server with credentials speaks only HTTPS and needs a token. It answers 401 if that is
    missing, forged or expired, and 403 if it doesn't grant the request. Neither is applied.

    Objects, listings and places under `/v1/` are the default space's. Those of another are under `/v1/spaces/{space}/`.
    If there is no such space, the answer is 400 with the error `no_such_space`.
    Transactions, snapshots and logs need a space that was made with `--transactions`. In any other they are invalid.
security: [{token: []}, {}]
paths:
  /v1/objects/{name}:
    parameters:
      - &name
        name: name
        in: path
        required: true
        description: 1 to 1,024 bytes, percent-encoded. Slashes may be left as they are.
        schema: {type: string, minLength: 1, maxLength: 1024}
    get: &getObject
      operationId: getObject
      summary: Read an object
      description: |
        Returns the last write acknowledged before the request, or a newer one. HEAD works too.

        With `Accept: text/event-stream` it watches the object. Each unnamed event is an `Object`: first the current
        state, present or absent, and then newer ones, at most 30 a second. An event named `end`, with a `Problem`, says
        why a stream is over. That is also how a watch is told "unavailable", so that an EventSource tries again.
      security: [{token: []}, {watchToken: []}, {}]
      parameters:
        - name: If-None-Match
          in: header
          description: The ETag of a value that the client holds.
          schema: {type: string}
        - $ref: "#/components/parameters/IfMatch"
      responses:
        "200":
          description: The value.
          headers: {ETag: {$ref: "#/components/headers/ETag"}, Theseus-TTL: {$ref: "#/components/headers/TTL"}}
          content: {application/octet-stream: {}, text/event-stream: {}}
        "304":
          description: That version is current. This is as atomic as a read that returns the bytes.
          headers: {ETag: {$ref: "#/components/headers/ETag"}, Theseus-TTL: {$ref: "#/components/headers/TTL"}}
        "400": {$ref: "#/components/responses/Invalid"}
        "404":
          description: There is no such object.
          content: {application/json: {schema: {$ref: "#/components/schemas/Problem"}}}
        "412":
          description: The object has another version than `If-Match` names.
          content: {application/json: {schema: {$ref: "#/components/schemas/Problem"}}}
        "503": {$ref: "#/components/responses/Unavailable"}
    put: &putObject
      operationId: putObject
      summary: Write an object
      description: Without `ttl`, it removes any time to live. A condition needs a token that can read the name as well as write it.
      parameters:
        - $ref: "#/components/parameters/IfMatch"
        - $ref: "#/components/parameters/IfAbsent"
        - $ref: "#/components/parameters/TTL"
        - $ref: "#/components/parameters/Key"
      requestBody:
        description: At most 1 MiB. It may be empty.
        content: {application/octet-stream: {}}
      responses:
        "204":
          description: >-
            The value, or a later write, is on the disks of a majority. The ETag is the one that its readers see. There is
            none if the write was overwritten before it ended and can't be traced, as when a majority of its servers had rebooted.
          headers: {ETag: {$ref: "#/components/headers/ETag"}}
        "307": {$ref: "#/components/responses/NeedsID"}
        "400": {$ref: "#/components/responses/Invalid"}
        "411": {$ref: "#/components/responses/Invalid"}
        "412": {$ref: "#/components/responses/ConditionFailed"}
        "413": {$ref: "#/components/responses/Invalid"}
        "415": {$ref: "#/components/responses/Invalid"}
        "422": {$ref: "#/components/responses/KeyReused"}
        "503": {$ref: "#/components/responses/Unavailable"}
        "504": {$ref: "#/components/responses/Unknown"}
        "507": {$ref: "#/components/responses/Full"}
    post: &updateObject
      operationId: updateObject
      summary: Add to a counter, or change an object's time to live
      description: |
        With `add`, it adds atomically to a value that holds a decimal 64-bit integer. An absent object counts as 0.
        With `ttl` alone, it keeps the value and gives it a new version. It then fails with 412 if there is no such object.
        The request has no body, and needs a token that can read the name as well as write it, or one that may add to it or owns it.
      parameters:
        - {name: add, in: query, schema: {type: integer, format: int64}}
        - {name: min, in: query, description: "The add fails with 412 if its total would be less.", schema: {type: integer, format: int64}}
        - {name: max, in: query, description: "Likewise if it would be more.", schema: {type: integer, format: int64}}
        - $ref: "#/components/parameters/TTL"
        - $ref: "#/components/parameters/IfMatch"
        - $ref: "#/components/parameters/Key"
      responses:
        "200":
          description: The new total.
          headers: {ETag: {$ref: "#/components/headers/ETag"}}
          content: {application/json: {schema: {type: integer, format: int64}}}
        "204":
          description: The time to live is changed.
          headers: {ETag: {$ref: "#/components/headers/ETag"}}
        "307": {$ref: "#/components/responses/NeedsID"}
        "400": {$ref: "#/components/responses/Invalid"}
        "409":
          description: Not applied, because the value is not a number or the total would overflow, or was so for an earlier copy of this write.
          content: {application/json: {schema: {$ref: "#/components/schemas/Problem"}}}
        "412": {$ref: "#/components/responses/ConditionFailed"}
        "422": {$ref: "#/components/responses/KeyReused"}
        "503": {$ref: "#/components/responses/Unavailable"}
        "504": {$ref: "#/components/responses/Unknown"}
        "507": {$ref: "#/components/responses/Full"}
    delete: &deleteObject
      operationId: deleteObject
      summary: Delete an object
      parameters:
        - $ref: "#/components/parameters/IfMatch"
        - $ref: "#/components/parameters/Key"
      responses:
        "204": {description: "The object is absent, whether or not it existed."}
        "307": {$ref: "#/components/responses/NeedsID"}
        "400": {$ref: "#/components/responses/Invalid"}
        "412": {$ref: "#/components/responses/ConditionFailed"}
        "422": {$ref: "#/components/responses/KeyReused"}
        "503": {$ref: "#/components/responses/Unavailable"}
        "504": {$ref: "#/components/responses/Unknown"}
        "507": {$ref: "#/components/responses/Full"}
  /v1/objects:
    get: &listNames
      operationId: listNames
      summary: List names by prefix
      description: |
        Follow `cursor` until a page has none; a page before that may have no names. Over all
        pages, a name that existed throughout appears once, and one that is written or deleted
        meanwhile may or may not. A name that isn't UTF-8 is in `escaped_names`, not in `names`.
      parameters:
        - {name: prefix, in: query, schema: {type: string, maxLength: 1024}}
        - {name: cursor, in: query, schema: {type: string}}
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 1000, default: 1000}}
      responses:
        "200":
          description: A page, in no particular order.
          content:
            application/json:
              schema:
                type: object
                required: [names]
                properties:
                  names: {type: array, items: {type: string}}
                  escaped_names: {type: array, items: {type: string}, description: "Percent-encoded, ready to follow /v1/objects/."}
                  cursor: {type: string}
        "400": {$ref: "#/components/responses/Invalid"}
        "503": {$ref: "#/components/responses/Unavailable"}
  /v1/places/{prefix}:
    get: &getPlace
      operationId: getPlace
      summary: Read or watch every object under a prefix
      description: |
        Each value, and the absence of each other name, is what a read during the request could have returned.
        Together they are a snapshot only in a space with transactions. More than 10,000 objects or 32 MiB is invalid.

        With `Accept: text/event-stream`, the answer is an event named `state`. Events named `changes` follow, in the
        same form, with the objects that were created, changed or deleted. Each object only goes forward, and may skip
        states. After a reconnection, the new `state` replaces everything. `end` is as for an object.
      security: [{token: []}, {watchToken: []}, {}]
      parameters:
        - name: prefix
          in: path
          required: true
          description: It must include a whole hash tag in braces. Slashes may be left as they are.
          schema: {type: string, minLength: 3, maxLength: 1024}
      responses:
        "200":
          description: The objects that exist, by name.
          content:
            application/json:
              schema:
                type: object
                required: [objects]
                properties:
                  objects: {type: array, items: {$ref: "#/components/schemas/Object"}}
            text/event-stream: {}
        "400": {$ref: "#/components/responses/Invalid"}
        "503": {$ref: "#/components/responses/Unavailable"}
  /v1/spaces/{space}/objects/{name}:
    parameters: [{$ref: "#/components/parameters/Space"}, *name]
    get: {<<: *getObject, operationId: getObjectInSpace}
    put: {<<: *putObject, operationId: putObjectInSpace}
    post: {<<: *updateObject, operationId: updateObjectInSpace}
    delete: {<<: *deleteObject, operationId: deleteObjectInSpace}
  /v1/spaces/{space}/objects:
    parameters: [{$ref: "#/components/parameters/Space"}]
    get: {<<: *listNames, operationId: listNamesInSpace}
  /v1/spaces/{space}/places/{prefix}:
    parameters: [{$ref: "#/components/parameters/Space"}]
    get: {<<: *getPlace, operationId: getPlaceInSpace}
  /v1/spaces/{space}/commit:
    parameters: [{$ref: "#/components/parameters/Space"}]
    post:
      operationId: commit
      summary: Apply a transaction
      description: |
        Applies all the steps at one moment, or none. Each sees what those before it did, and needs the rights that it would
        by itself. All the names have the same hash tag. There may be 128 of them, with 256 KB of names and values.

        A key that is unknown, repeated or null is refused, and so is anything after the document.
      parameters:
        - $ref: "#/components/parameters/Key"
      requestBody:
        required: true
        description: At most 2 MiB. It is read as JSON whatever its `Content-Type`.
        content:
          application/json:
            schema:
              type: object
              required: [steps]
              additionalProperties: false
              properties:
                steps: {type: array, minItems: 1, maxItems: 256, items: {$ref: "#/components/schemas/Step"}}
            example:
              steps:
                - {op: delete, name: "{fair}/ada/sword", if_present: true}
                - {op: put, name: "{fair}/bob/sword", value: sharp}
                - {op: add, name: "{fair}/ada/gold", delta: 50}
      responses:
        "200":
          description: It is on the disks of a majority.
          content:
            application/json:
              schema:
                type: object
                required: [totals]
                properties:
                  version: {type: string, description: Of every object that it wrote. Absent if it wrote none.}
                  totals: {type: array, items: {type: integer, format: int64}, description: "Each add's total and each append's number, in order."}
        "307": {$ref: "#/components/responses/NeedsID"}
        "400": {$ref: "#/components/responses/Invalid"}
        "409": {$ref: "#/components/responses/StepFailed"}
        "412": {$ref: "#/components/responses/StepFailed"}
        "413": {$ref: "#/components/responses/Invalid"}
        "422": {$ref: "#/components/responses/KeyReused"}
        "503": {$ref: "#/components/responses/Unavailable"}
        "504": {$ref: "#/components/responses/Unknown"}
        "507": {$ref: "#/components/responses/Full"}
  /v1/spaces/{space}/snapshot:
    parameters: [{$ref: "#/components/parameters/Space"}]
    get:
      operationId: getSnapshot
      summary: Read several objects as they were at one moment
      description: The names have the same hash tag, and their values take at most 1 MiB together.
      parameters:
        - {name: name, in: query, required: true, schema: &names {type: array, minItems: 1, maxItems: 128, items: {type: string}}}
      responses: &snapshot
        "200":
          description: One object for each distinct name, in the order given, present or absent.
          content:
            application/json:
              schema:
                type: object
                required: [objects]
                properties:
                  objects: {type: array, items: {$ref: "#/components/schemas/Object"}}
        "400": {$ref: "#/components/responses/Invalid"}
        "503": {$ref: "#/components/responses/Unavailable"}
    post:
      operationId: postSnapshot
      summary: The same, for names that don't fit in a URL
      requestBody:
        required: true
        content:
          application/json:
            schema: {type: object, required: [names], additionalProperties: false, properties: {names: *names}}
      responses: *snapshot
  /v1/spaces/{space}/logs/{name}:
    parameters:
      - $ref: "#/components/parameters/Space"
      - name: name
        in: path
        required: true
        description: 1 to 960 bytes, percent-encoded. To share a transaction with objects it needs their hash tag. Logs have names of their own, beside those of objects.
        schema: {type: string, minLength: 1, maxLength: 960}
    post:
      operationId: append
      summary: Add an entry to a log
      description: >-
        The first append makes the log. Without an `Idempotency-Key`, a request that is sent again adds a second entry.
        `keep` and `ttl` do what a PUT does, in the same transaction.
      parameters:
        - {name: keep, in: query, schema: {type: integer, minimum: 1}}
        - {name: ttl, in: query, schema: {type: string}}
        - $ref: "#/components/parameters/Key"
      requestBody:
        description: At most 256 KB, with the log's name.
        content: {application/octet-stream: {}}
      responses:
        "200":
          description: The entry's number. The first is 1.
          content: {application/json: {schema: {type: integer, format: int64}}}
        "307": {$ref: "#/components/responses/NeedsID"}
        "400": {$ref: "#/components/responses/Invalid"}
        "413": {$ref: "#/components/responses/Invalid"}
        "422": {$ref: "#/components/responses/KeyReused"}
        "503": {$ref: "#/components/responses/Unavailable"}
        "504": {$ref: "#/components/responses/Unknown"}
        "507": {$ref: "#/components/responses/Full"}
    put:
      operationId: retainLog
      summary: Set how much a log keeps
      description: The log remembers it. Both limits are replaced, so one that is left out is lifted. The request has no body.
      parameters:
        - {name: keep, in: query, description: "It keeps its newest entries, so many. 0 is no limit.", schema: {type: integer, minimum: 0}}
        - {name: ttl, in: query, description: "It keeps each later entry for so many seconds, or a duration such as `24h`, or `none`.", schema: {type: string}}
        - $ref: "#/components/parameters/Key"
      responses:
        "204": {description: Done.}
        "307": {$ref: "#/components/responses/NeedsID"}
        "400": {$ref: "#/components/responses/Invalid"}
        "422": {$ref: "#/components/responses/KeyReused"}
        "503": {$ref: "#/components/responses/Unavailable"}
        "504": {$ref: "#/components/responses/Unknown"}
        "507": {$ref: "#/components/responses/Full"}
    get:
      operationId: readLog
      summary: Read a page of a log, or follow it
      description: |
        With `Accept: text/event-stream` it follows the log, and waits for one that doesn't exist yet. Each unnamed event is an
        `Entry`, and its id is a cursor. To go on after a break, at any server, send the last id as `Last-Event-ID`, as an EventSource
        does. No entry is then skipped or repeated. If there is no entry to begin with, or none after a gap that is skipped, an event
        named `cursor` has the id. `end` is as for an object.
      security: [{token: []}, {watchToken: []}, {}]
      parameters:
        - name: after
          in: query
          description: >-
            An entry's number, or a cursor. Only a cursor notices that the log has been deleted and begun again.
            By default the oldest entry that is kept comes first.
          schema: {type: string}
        - {name: last, in: query, description: "In place of `after`: start at the last entries, so many.", schema: {type: integer, minimum: 0}}
        - {name: skip_gaps, in: query, description: "Pass over entries that have gone, in place of ending as `trimmed`.", schema: {type: boolean}}
        - {name: limit, in: query, description: Not for an event stream., schema: {type: integer, minimum: 1, maximum: 1000, default: 1000}}
        - {name: Last-Event-ID, in: header, description: Takes the place of `after` and `last`., schema: {type: string}}
      responses:
        "200":
          description: The next entries, with no gap. There is at least one, unless the log has no more.
          content:
            application/json:
              schema:
                type: object
                required: [entries, last, cursor]
                properties:
                  entries: {type: array, items: {$ref: "#/components/schemas/Entry"}}
                  last: {type: integer, format: int64, description: "The number of the log's newest entry, or 0 if it has had none."}
                  cursor: {type: string, description: The next request's `after`.}
                  keep: {type: integer, format: int64, description: "How many entries the log keeps, if that is limited."}
                  ttl_ms: {type: integer, format: int64, description: "For how long it keeps a new one, if that is limited."}
            text/event-stream: {}
        "400": {$ref: "#/components/responses/Invalid"}
        "410":
          description: >-
            `trimmed`: the entry that was due has gone, and the log goes on at `next`. A busy log is soon trimmed beyond that, so use `skip_gaps`.
            `log_gone`: since the cursor was given, the log has been deleted, or the cluster recovered or restored.
          content: {application/json: {schema: {$ref: "#/components/schemas/Problem"}}}
        "503": {$ref: "#/components/responses/Unavailable"}
    delete:
      operationId: deleteLog
      summary: Delete a log, or trim it
      parameters:
        - {name: through, in: query, description: "Drops only the entries up to and including this one.", schema: {type: integer, format: int64, minimum: 0}}
        - $ref: "#/components/parameters/Key"
      responses:
        "204": {description: "Done, whether or not there was such a log."}
        "307": {$ref: "#/components/responses/NeedsID"}
        "400": {$ref: "#/components/responses/Invalid"}
        "422": {$ref: "#/components/responses/KeyReused"}
        "503": {$ref: "#/components/responses/Unavailable"}
        "504": {$ref: "#/components/responses/Unknown"}
  /v1/spaces/{space}/logs:
    parameters: [{$ref: "#/components/parameters/Space"}]
    get: {<<: *listNames, operationId: listLogs, summary: List the names of logs by prefix}
  /v1/members:
    get:
      operationId: listMembers
      summary: The live servers
      description: This URL can be given to a client as the cluster's stable name.
      responses:
        "200":
          description: As this server sees them.
          content:
            application/json:
              schema:
                type: object
                properties:
                  cluster: {type: string}
                  servers: {type: array, items: {$ref: "#/components/schemas/Member"}}
  /v1/status:
    get:
      operationId: getStatus
      summary: What `theseus status --json` prints
      responses:
        "200":
          description: This server's picture of the cluster.
          content: {application/json: {schema: {$ref: "#/components/schemas/Status"}}}
        "503": {$ref: "#/components/responses/Unavailable"}
  /v1/revoke:
    post:
      operationId: revoke
      summary: End the tokens that a subject has been given until now
      description: It needs an administrator's token, takes about a second, and is safe to repeat.
      parameters:
        - {name: subject, in: query, required: true, schema: {type: string}}
      responses:
        "200":
          description: The subject's tokens from before this time no longer count.
          content:
            application/json:
              schema:
                type: object
                properties: {subjects: {type: array, items: {type: string}}, before: {type: string, format: date-time}}
        "400": {$ref: "#/components/responses/Invalid"}
        "503": {$ref: "#/components/responses/Unavailable"}
        "504": {$ref: "#/components/responses/Unknown"}
        "507": {$ref: "#/components/responses/Full"}
  /v1/ws:
    get:
      operationId: openWebSocket
      summary: The native protocol over WebSocket, with watching
      description: See protocol.md.
      responses:
        "101": {description: Upgraded.}
        "403": {description: The page's origin is not allowed; see `theseus server --allow-origin`.}
  /readyz:
    get:
      operationId: getReadiness
      summary: Whether to send this server clients
      parameters:
        - name: whole
          in: query
          description: Also answer 503 until this server has seen every shard with all its copies. For a rollout that takes disks away. With the value `now`, do so whenever a copy is missing.
          schema: {type: string}
      responses:
        "200": {description: It can serve them.}
        "503": {description: "It can't yet, reaches no majority, is sick, or is leaving."}
components:
  securitySchemes:
    token: {type: http, scheme: bearer, bearerFormat: JWT}
    watchToken: {type: apiKey, in: query, name: access_token, description: Only for an event stream.}
  parameters:
    Space:
      name: space
      in: path
      required: true
      description: The name of a space, which may be `default`.
      schema: {type: string, pattern: "^[a-z][a-z0-9_-]{0,62}$"}
    IfMatch:
      name: If-Match
      in: header
      description: One ETag, which must still be the object's; or `*`, which requires that the object exists.
      schema: {type: string}
    IfAbsent:
      name: If-None-Match
      in: header
      description: Requires that there is no such object.
      schema: {const: "*"}
    Key:
      name: Idempotency-Key
      in: header
      description: |
        The write's id, such as a UUID. Requests with the same key take effect once, at any server, if they come within 10 minutes.
        A key counts for one subject and one object, or one place in a commit. Such a write gets 504 in place of 503 or 507, since an earlier copy may have been applied.
      schema: {type: string, minLength: 1, maxLength: 255}
    TTL:
      name: ttl
      in: query
      description: |
        The servers delete the object after this many seconds, or after a duration such as `1m30s`. `keep` leaves
        the expiry as it is, which is the default for an add. `none` removes it, which is the default for a PUT.
      schema: {type: string}
  headers:
    TTL:
      description: The seconds until the object expires. Absent if it doesn't.
      schema: {type: number}
    ETag:
      description: The version in hex, the same on every server. Of one object's versions, the newer sorts higher.
      schema: {type: string}
  responses:
    NeedsID:
      description: Not applied, because it came from a browser and has no `Idempotency-Key`. The same request at `Location` has an id.
      headers: {Location: {schema: {type: string}}}
      content: {application/json: {schema: {$ref: "#/components/schemas/Problem"}}}
    KeyReused:
      description: Not applied, because the `Idempotency-Key` belongs to another write of this object or place.
      content: {application/json: {schema: {$ref: "#/components/schemas/Problem"}}}
    Invalid:
      description: Not applied; retrying won't help.
      content: {application/json: {schema: {$ref: "#/components/schemas/Problem"}}}
    Unavailable:
      description: Not applied, and never will be. Safe to retry.
      content: {application/json: {schema: {$ref: "#/components/schemas/Problem"}}}
    Full:
      description: Not applied, because a server has no room. Reads still work, as do deletes of objects that exist.
      content: {application/json: {schema: {$ref: "#/components/schemas/Problem"}}}
    ConditionFailed:
      description: Not applied. The headers and the body describe the object as the write found it, but may not for a repeat of a write with an id.
      headers: {ETag: {$ref: "#/components/headers/ETag"}, Theseus-TTL: {$ref: "#/components/headers/TTL"}}
      content:
        application/json:
          schema:
            allOf:
              - $ref: "#/components/schemas/Problem"
              - properties:
                  found: {type: boolean}
                  value_base64: {type: string}
    StepFailed:
      description: Not applied, because a step's condition or bound failed (412), or an add found no number or would overflow (409).
      content:
        application/json:
          schema:
            allOf:
              - $ref: "#/components/schemas/Problem"
              - properties:
                  step: {type: integer, description: Counting from 0.}
                  current: {$ref: "#/components/schemas/Object"}
    Unknown:
      description: May have been applied, or may be later.
      content: {application/json: {schema: {$ref: "#/components/schemas/Problem"}}}
  schemas:
    Problem:
      type: object
      required: [error, message]
      properties:
        error: {enum: [not_found, no_such_space, invalid, unauthenticated, denied, full, condition_failed, not_a_number, overflow, trimmed, log_gone, not_applied, needs_id, key_reused, unavailable, unknown]}
        message: {type: string}
        next: {type: integer, format: int64, description: "With `trimmed`, the entry at which the log goes on."}
    Step:
      type: object
      required: [op]
      additionalProperties: false
      description: A check needs one of the three conditions, and a put, delete or add may have one. The last four ops are on a log.
      properties:
        op: {enum: [check, put, delete, add, append, retain, trim, delete_log]}
        name: {type: string}
        escaped_name: {type: string, description: "In place of `name`, percent-encoded."}
        value: {type: string, description: A put and an append need it.}
        value_base64: {type: string, description: In place of `value`.}
        delta: {type: integer, format: int64, description: An add needs it.}
        min: {type: integer, format: int64, description: An add fails as a condition does if its total would be less.}
        max: {type: integer, format: int64, description: Likewise if it would be more.}
        through: {type: integer, format: int64, minimum: 0, description: A trim needs it.}
        if_version: {type: string, description: "The object exists, and has this version or ETag."}
        if_absent: {type: boolean, description: May be false only beside another condition.}
        if_present: {type: boolean, description: May be false only beside another condition.}
        ttl_ms: {type: integer, format: int64, minimum: 1, description: "For a put or an add. For a retain, how long the log keeps each later entry."}
        keep_ttl: {type: boolean, description: A put leaves the object's expiry as it is.}
        keep: {type: integer, format: int64, minimum: 1, description: "For a retain, how many entries the log keeps. An append with this or `ttl_ms` retains first."}
    Entry:
      type: object
      required: [number, time]
      properties:
        number: {type: integer, format: int64}
        writer: {type: string, description: The subject of the token that appended it. A cluster without credentials has none.}
        time: {type: string, format: date-time, description: "When it was appended, by the cluster clock."}
        value: {type: string}
        value_base64: {type: string, description: In place of a value that isn't UTF-8.}
    Object:
      type: object
      properties:
        name: {type: string}
        escaped_name: {type: string, description: "In place of a name that isn't UTF-8, percent-encoded."}
        version: {type: string, description: "As in an ETag, without the quotes."}
        value: {type: string}
        value_base64: {type: string, description: In place of a value that isn't UTF-8.}
        ttl_ms: {type: integer, format: int64, description: "Until it expires. Only a snapshot and a failed step tell this."}
        absent: {type: boolean}
    Member:
      type: object
      required: [id, region, address]
      properties:
        id: {type: string}
        region: {type: string}
        address: {type: string, description: For servers and native clients.}
        http: {type: string, description: For HTTP and WebSocket.}
    Status:
      type: object
      properties:
        cluster: {type: string, description: Empty before init.}
        replicas: {type: integer}
        shards: {type: integer}
        settled: {type: boolean, description: Every copy is on a live server and nothing is moving.}
        moving: {type: integer}
        degraded: {type: [array, "null"], items: {type: integer}, description: Shards that are short of a complete copy.}
        exposed: {type: [array, "null"], items: {type: integer}, description: Shards that one more lost server could stop.}
        region_exposed: {type: [array, "null"], items: {type: integer}, description: Shards that the loss of one region would stop. Empty with fewer than three regions.}
        can_lose_another: {type: boolean, description: No shard is exposed or lost.}
        copies_complete: {type: boolean, description: No shard is degraded or lost.}
        waits:
          type: array
          description: Servers with copies that don't vote until they have caught up, as after a reboot.
          items:
            type: object
            properties:
              server: {type: string}
              shards: {type: array, items: {type: integer}}
              for: {type: array, items: {type: string}, description: The members that they need and that don't answer.}
        lost: {type: [array, "null"], items: {type: integer}, description: Shards without a live majority that this server can reach.}
        former: {type: array, items: {type: string}, description: The ids of the latest servers that this one has seen leave.}
        servers:
          type: array
          items:
            allOf:
              - $ref: "#/components/schemas/Member"
              - properties:
                  state: {enum: [waiting, live, leaving, restarting, dead]}
                  shards: {type: integer}
                  bytes: {type: integer}
                  disk_percent: {type: integer, description: At 100 its shards refuse growth.}
                  names_percent: {type: integer, description: At 100 its shards refuse new names.}
                  awaits_room: {type: boolean, description: It is short of disk beside a set-aside one.}
                  clock_error_seconds: {type: integer, description: How far its machine's clock is ahead of the cluster's. Absent under 2 s either way.}
                  sick: {type: string, description: "Why it is much slower than the others of its region. Empty if it isn't."}
                  evicted: {type: boolean, description: It is to hold no shard until it is well.}
                  unreachable: {type: boolean, description: "Gossip lists it, but this server's calls can't get through to it."}
                  unreadable: {type: boolean, description: "It has values that it can't read, and that no peer has yet replaced."}
                  undialable: {type: boolean, description: "Other servers can't dial it at the address that it advertises. It is then given no shard, unless its neighbours are no better."}
                  refused_shards: {type: array, items: {type: integer}, description: "Up to 32 shards that it has long been unable to take."}
                  holds_back: {type: boolean, description: "It has places that a recovery could not prove whole."}
                  refusing: {enum: [shards, new names, growth, puts], description: Absent while it has room.}
