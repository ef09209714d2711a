openapi: 3.0.3
info:
  title: quorlog HTTP API
  version: "1"
  description: >-
    A replicated, append-only event log. api.md explains retries, ordering and limits.
    Later releases may add fields to responses.
servers:
  - url: http://127.0.0.1:7415
    description: A gateway of `quorlog dev`
security:
  - token: []
  - {}

paths:
  /v1/events:
    post:
      operationId: appendEvent
      summary: Append one event
      parameters:
        - name: Idempotency-Key
          in: header
          required: true
          description: The request ID. A retry must repeat it, with the same body and parameters.
          schema: {$ref: "#/components/schemas/RequestID"}
        - {name: topic, in: query, schema: {$ref: "#/components/schemas/TopicName"}}
        - {name: key, in: query, description: The key as text, schema: {type: string}}
        - {name: header, in: query, description: NAME=VALUE, schema: {type: array, items: {type: string}}}
        - {name: producer_time_ms, in: query, schema: {$ref: "#/components/schemas/ProducerTime"}}
        - {name: expected_version, in: query, description: "Required in a versioned topic. The key's version, or 0 for a new key.", schema: {type: integer, format: int64, minimum: 0}}
        - {name: fence, in: query, description: "NAME:EPOCH of a writer. Any but its latest epoch gets fenced.", schema: {type: string}}
        - {name: move_cursor, in: query, description: "NAME:FROM:TO. The cursor must be at FROM, and moves in the same commit.", schema: {type: string}}
        - $ref: "#/components/parameters/cluster_id"
      requestBody:
        description: The event's data, which is stored exactly. Content-Type is ignored.
        content:
          application/octet-stream:
            schema: {type: string, format: binary}
      responses:
        "201":
          description: This attempt stored the event.
          content: {application/json: {schema: {$ref: "#/components/schemas/Receipt"}}}
        "200":
          description: The event was already stored.
          content: {application/json: {schema: {$ref: "#/components/schemas/Receipt"}}}
        default: {$ref: "#/components/responses/Problem"}
    get:
      operationId: readPage
      summary: Read a page of events
      parameters:
        - $ref: "#/components/parameters/from"
        - $ref: "#/components/parameters/since"
        - $ref: "#/components/parameters/until"
        - $ref: "#/components/parameters/topic"
        - $ref: "#/components/parameters/partition"
        - $ref: "#/components/parameters/key"
        - $ref: "#/components/parameters/key_base64"
        - $ref: "#/components/parameters/key_prefix"
        - $ref: "#/components/parameters/header"
        - $ref: "#/components/parameters/encoding"
        - $ref: "#/components/parameters/wait"
        - $ref: "#/components/parameters/consistency"
        - $ref: "#/components/parameters/min_end_offset"
        - $ref: "#/components/parameters/cluster_id"
        - {name: last, in: query, description: "Return only the newest event of key, in topic if that is set, with a leader read", schema: {type: integer, enum: [1]}}
        - {name: limit, in: query, description: The most events to return, schema: {type: integer, minimum: 1, default: 1000}}
      responses:
        "200":
          description: A page. It can be short or, with a filter, empty before the end of the log.
          headers:
            Quorlog-Cluster-Id: {$ref: "#/components/headers/ClusterID"}
          content: {application/json: {schema: {$ref: "#/components/schemas/Page"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/appends:
    post:
      operationId: appendLines
      summary: Store many appends
      parameters:
        - $ref: "#/components/parameters/cluster_id"
      requestBody:
        required: true
        description: JSON Lines. The schema describes one line.
        content: {application/x-ndjson: {schema: {$ref: "#/components/schemas/Append"}}}
      responses:
        "200":
          description: JSON Lines, with a result for each line of the request. Check every result.
          content:
            application/x-ndjson:
              schema:
                oneOf: [{$ref: "#/components/schemas/Receipt"}, {$ref: "#/components/schemas/Problem"}]
        default: {$ref: "#/components/responses/Problem"}
  /v1/events/{offset}:
    get:
      operationId: readEvent
      summary: Read the data of one event
      parameters:
        - {name: offset, in: path, required: true, schema: {$ref: "#/components/schemas/Offset"}}
        - $ref: "#/components/parameters/wait"
        - $ref: "#/components/parameters/consistency"
        - $ref: "#/components/parameters/min_end_offset"
        - $ref: "#/components/parameters/cluster_id"
      responses:
        "200":
          description: The exact bytes
          headers:
            Quorlog-Cluster-Id: {$ref: "#/components/headers/ClusterID"}
          content: {application/octet-stream: {schema: {type: string, format: binary}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/tail:
    get:
      operationId: tailEvents
      summary: Receive events as they commit
      parameters:
        - $ref: "#/components/parameters/from"
        - $ref: "#/components/parameters/since"
        - $ref: "#/components/parameters/until"
        - $ref: "#/components/parameters/topic"
        - $ref: "#/components/parameters/partition"
        - $ref: "#/components/parameters/key"
        - $ref: "#/components/parameters/key_base64"
        - $ref: "#/components/parameters/key_prefix"
        - $ref: "#/components/parameters/header"
        - $ref: "#/components/parameters/encoding"
        - $ref: "#/components/parameters/cluster_id"
        - {name: Last-Event-ID, in: header, description: Resume after this offset. It overrides from and since., schema: {$ref: "#/components/schemas/Offset"}}
      responses:
        "200":
          description: >-
            Server-sent events. A message without a type has an Event as its data and the offset as its id.
            The types position and end have an object with next_offset, and the type error has a Problem.
          headers:
            Quorlog-Cluster-Id: {$ref: "#/components/headers/ClusterID"}
          content: {text/event-stream: {schema: {type: string}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/requests/{id}:
    get:
      operationId: findRequest
      summary: Find the events of a request ID
      parameters:
        - {name: id, in: path, required: true, schema: {$ref: "#/components/schemas/RequestID"}}
      responses:
        "200":
          description: The append has committed.
          content: {application/json: {schema: {$ref: "#/components/schemas/RequestLocation"}}}
        default: {$ref: "#/components/responses/Problem"}

  /v1/topics:
    get:
      operationId: listTopics
      summary: List the topics
      responses:
        "200":
          description: The topics that the token may use
          content: {application/json: {schema: {$ref: "#/components/schemas/TopicList"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/topics/{name}:
    parameters:
      - {name: name, in: path, required: true, schema: {$ref: "#/components/schemas/TopicName"}}
    get:
      operationId: getTopic
      summary: Describe a topic
      responses:
        "200":
          description: The topic
          content: {application/json: {schema: {$ref: "#/components/schemas/Topic"}}}
        default: {$ref: "#/components/responses/Problem"}
    put:
      operationId: createTopic
      summary: Create a topic
      requestBody:
        content: {application/json: {schema: {$ref: "#/components/schemas/TopicCreation"}}}
      responses:
        "201":
          description: The topic is new.
          content: {application/json: {schema: {$ref: "#/components/schemas/Topic"}}}
        "200":
          description: The topic already existed.
          content: {application/json: {schema: {$ref: "#/components/schemas/Topic"}}}
        default: {$ref: "#/components/responses/Problem"}

  /v1/writers:
    get:
      operationId: listWriters
      summary: List the fenced writers
      responses:
        "200":
          description: The writers that the token may use, sorted by name
          content: {application/json: {schema: {$ref: "#/components/schemas/WriterList"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/writers/{name}:
    parameters:
      - {name: name, in: path, required: true, schema: {type: string, minLength: 1, maxLength: 255}}
    post:
      operationId: startWriter
      summary: Start a new epoch of a writer
      responses:
        "200":
          description: No append with an earlier epoch is stored from now on.
          content: {application/json: {schema: {$ref: "#/components/schemas/Writer"}}}
        default: {$ref: "#/components/responses/Problem"}
    delete:
      operationId: deleteWriter
      summary: End all epochs of a writer
      responses:
        "204":
          description: The writer does not exist now.
        default: {$ref: "#/components/responses/Problem"}
  /v1/cursors:
    get:
      operationId: listCursors
      summary: List cursors
      parameters:
        - {name: prefix, in: query, description: The start of the names, schema: {type: string}}
      responses:
        "200":
          description: The cursors in the order of their names
          content: {application/json: {schema: {$ref: "#/components/schemas/CursorList"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/cursors/{name}:
    parameters:
      - {name: name, in: path, required: true, schema: {type: string, minLength: 1, maxLength: 255}}
    get:
      operationId: getCursor
      summary: Read a cursor
      responses:
        "200":
          description: The cursor
          content: {application/json: {schema: {$ref: "#/components/schemas/Cursor"}}}
        default: {$ref: "#/components/responses/Problem"}
    put:
      operationId: setCursor
      summary: Create or move a cursor
      parameters:
        - $ref: "#/components/parameters/if_version"
        - $ref: "#/components/parameters/cluster_id"
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/CursorWrite"}}}
      responses:
        "200":
          description: The stored cursor
          content: {application/json: {schema: {$ref: "#/components/schemas/Cursor"}}}
        default: {$ref: "#/components/responses/Problem"}
    delete:
      operationId: deleteCursor
      summary: Delete a cursor
      parameters:
        - $ref: "#/components/parameters/if_version"
      responses:
        "204":
          description: The cursor does not exist now.
        default: {$ref: "#/components/responses/Problem"}

  /v1/status:
    get:
      operationId: getStatus
      summary: Get this member's status
      responses:
        "200":
          description: This member's own view
          content: {application/json: {schema: {$ref: "#/components/schemas/Status"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/voters/{slot}:
    parameters:
      - {name: slot, in: path, required: true, description: The voter's index in the assignments of /v1/status, schema: {type: integer, minimum: 0, maximum: 4}}
    put:
      operationId: assignVoter
      summary: Replace, move or rename a voter
      description: >-
        Send it to any voter, with an admin token. Repeat it until the response is 200, because the leader abandons an
        uncommitted assignment 10 s after the last request.
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/AssignRequest"}}}
      responses:
        "200":
          description: The process owns the slot and votes.
          content: {application/json: {schema: {$ref: "#/components/schemas/AssignProgress"}}}
        "202":
          description: The assignment is in progress.
          content: {application/json: {schema: {$ref: "#/components/schemas/AssignProgress"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/config:
    get:
      operationId: listSettings
      summary: List the settings of the cluster
      responses:
        "200":
          description: Every setting, sorted by name
          content: {application/json: {schema: {$ref: "#/components/schemas/SettingList"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/config/{name}:
    parameters:
      - {name: name, in: path, required: true, description: A name from /v1/config, schema: {type: string}}
    put:
      operationId: setSetting
      summary: Change a setting
      description: Send it to any voter, with an admin token.
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/SettingValue"}}}
      responses:
        "200":
          description: The setting, with its value in canonical form
          content: {application/json: {schema: {$ref: "#/components/schemas/Setting"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/trim:
    post:
      operationId: trimLog
      summary: Remove the oldest events for good
      description: Send it to any voter, with an admin token. It can be repeated.
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/TrimRequest"}}}
      responses:
        "200":
          description: What the trim has removed, or would remove
          content: {application/json: {schema: {$ref: "#/components/schemas/TrimResult"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/replicas:
    get:
      operationId: listReplicas
      summary: Get the status of other members
      responses:
        "200":
          description: Each voter and live follower, and a sample of the gateways
          content: {application/json: {schema: {$ref: "#/components/schemas/ReplicaReport"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/members:
    get:
      operationId: listMembers
      summary: List the members
      responses:
        "200":
          description: The members that this one knows
          content: {application/json: {schema: {$ref: "#/components/schemas/MemberList"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/elections:
    get:
      operationId: listElections
      summary: List elections and their evidence
      responses:
        "200":
          description: The elections, oldest first
          content: {application/json: {schema: {$ref: "#/components/schemas/ElectionReport"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/usage:
    get:
      operationId: getUsage
      summary: List the busiest tokens and topics
      description: Needs the monitor scope, and a leader.
      responses:
        "200":
          description: The leader's estimates for the last 5 to 10 s
          content: {application/json: {schema: {$ref: "#/components/schemas/Usage"}}}
        default: {$ref: "#/components/responses/Problem"}
  /healthz:
    get:
      operationId: checkHealth
      summary: Check that the process serves HTTP
      security: []
      responses:
        "200":
          description: The process is running.
          content: {application/json: {schema: {$ref: "#/components/schemas/Health"}}}
        default: {$ref: "#/components/responses/Problem"}
  /readyz:
    get:
      operationId: checkReadiness
      summary: Check that the member can serve its role
      security: []
      responses:
        "200":
          description: The member is ready.
          content: {application/json: {schema: {$ref: "#/components/schemas/Readiness"}}}
        default: {$ref: "#/components/responses/Problem"}
  /metrics:
    get:
      operationId: getMetrics
      summary: Get Prometheus metrics
      responses:
        "200":
          description: The Prometheus text format
          content: {text/plain: {schema: {type: string}}}
        default: {$ref: "#/components/responses/Problem"}
  /debug/pprof/{profile}:
    get:
      operationId: getProfile
      summary: Get a Go profile
      parameters:
        - {name: profile, in: path, required: true, schema: {type: string, example: heap}}
        - {name: seconds, in: query, description: The duration of the profile, schema: {type: integer}}
        - {name: debug, in: query, description: 1 or 2 selects text., schema: {type: integer}}
        - {name: gc, in: query, description: 1 collects garbage before a heap profile., schema: {type: integer}}
      responses:
        "200":
          description: The output of Go's net/http/pprof
          content: {"*/*": {}}
  /:
    get:
      operationId: getDashboard
      summary: Get the dashboard
      security: []
      responses:
        "200":
          description: The dashboard's page
          content: {text/html: {}}
  /assets/{file}:
    get:
      operationId: getDashboardAsset
      summary: Get a static file of the dashboard
      security: []
      parameters:
        - {name: file, in: path, required: true, schema: {type: string}}
      responses:
        "200":
          description: The file
          content: {"*/*": {}}

components:
  securitySchemes:
    token:
      type: http
      scheme: bearer
      description: The output of `quorlog token create`. A cluster without credentials needs none.

  headers:
    ClusterID:
      description: Store it with your offset, and send it as cluster_id.
      schema: {type: string}

  responses:
    Problem:
      description: An error
      headers:
        Retry-After: {description: The seconds to wait after status 429 or 503, schema: {type: integer}}
      content: {application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}}

  parameters:
    from:
      name: from
      in: query
      description: The first offset. It is the start of the log if neither from nor since is set. A trimmed one gets 410.
      schema: {$ref: "#/components/schemas/Offset"}
    since:
      name: since
      in: query
      description: Start at the first event at or after this time, instead of at from.
      schema: {type: string, format: date-time}
    until:
      name: until
      in: query
      description: Stop before the first event at or after this time.
      schema: {type: string, format: date-time}
    topic:
      name: topic
      in: query
      description: Select the events of this topic.
      schema: {$ref: "#/components/schemas/TopicName"}
    partition:
      name: partition
      in: query
      description: Select partitions, as INDEX/COUNT or INDEX,INDEX/COUNT.
      schema: {type: string, example: 0/4}
    key:
      name: key
      in: query
      description: Select the events with exactly this key.
      schema: {type: string}
    key_base64:
      name: key_base64
      in: query
      description: Select the events with exactly this binary key.
      schema: {type: string}
    key_prefix:
      name: key_prefix
      in: query
      description: Select the events whose key starts with this text.
      schema: {type: string}
    header:
      name: header
      in: query
      description: Select the events that have each header, given as NAME=VALUE or as NAME for any value.
      schema: {type: array, maxItems: 16, items: {type: string}}
    encoding:
      name: encoding
      in: query
      description: Selects the fields that hold data, keys and header values. See the schema Event.
      schema: {type: string, enum: [base64, text, json], default: base64}
    wait:
      name: wait
      in: query
      description: How long to wait for the first event, up to 5m.
      schema: {type: string, example: 10s}
    consistency:
      name: consistency
      in: query
      description: A leader read includes every acknowledged append. The default is follower on followers, and leader elsewhere.
      schema: {type: string, enum: [leader, follower]}
    min_end_offset:
      name: min_end_offset
      in: query
      description: Answer only once the member has the events before this offset. A follower read with it needs no quorum.
      schema: {$ref: "#/components/schemas/Offset"}
    cluster_id:
      name: cluster_id
      in: query
      description: The Quorlog-Cluster-Id header of an earlier response. Another cluster answers 409.
      schema: {type: string}
    if_version:
      name: if_version
      in: query
      description: >-
        Answer 412 unless the cursor has this version. 0 means that it must not exist, and any means no condition.
        A write with neither this parameter nor a version in its body gets 428.
      schema: {type: string, pattern: "^([0-9]+|any)$"}

  schemas:
    Offset: {type: integer, format: int64, minimum: 0}
    RequestID: {type: string, minLength: 1, maxLength: 255, description: At most 255 bytes of UTF-8 without control characters. It is unique in the whole log.}
    TopicName: {type: string, pattern: "^[A-Za-z0-9._-]{1,249}$", description: The name events means the whole log.}
    ProducerTime: {type: integer, format: int64, minimum: 0, description: The event's own time in milliseconds since the Unix epoch}
    ProducerPartition: {type: integer, minimum: 0, maximum: 255, description: The partition that a Kafka producer chose}
    Role: {type: string, enum: [voter, follower, gateway]}

    Append:
      type: object
      additionalProperties: false
      required: [request_id, events]
      properties:
        request_id: {$ref: "#/components/schemas/RequestID"}
        after: {type: string, nullable: true, description: "The request ID of an earlier line of this request, which must get a receipt first"}
        after_any: {type: string, nullable: true, description: "Instead of after, a request ID that must be in the log first, with any events"}
        fence: {type: string, nullable: true, description: "NAME:EPOCH of a writer. Any but its latest epoch gets fenced."}
        move_cursor: {type: string, nullable: true, description: "NAME:FROM:TO. The cursor must be at FROM, and moves in the same commit."}
        expect_stored: {type: boolean, description: "Store nothing, and get a receipt only once this append is in the log with these events."}
        events: {type: array, minItems: 1, maxItems: 10000, items: {$ref: "#/components/schemas/NewEvent"}}
    NewEvent:
      type: object
      additionalProperties: false
      description: >-
        Give exactly one data field and at most one key field. An event with a text or JSON field must
        name its base64 fields with the suffix _base64.
      properties:
        topic: {$ref: "#/components/schemas/TopicName"}
        data_json: {nullable: true, description: Any JSON value. Its source text is stored.}
        data_text: {type: string, nullable: true, description: Null is a tombstone.}
        data_base64: {type: string, format: byte, nullable: true}
        data: {type: string, format: byte, nullable: true}
        key_text: {type: string, nullable: true}
        key_base64: {type: string, format: byte, nullable: true}
        key: {type: string, format: byte, nullable: true}
        headers: {type: array, items: {$ref: "#/components/schemas/Header"}}
        producer_time_ms: {$ref: "#/components/schemas/ProducerTime"}
        producer_partition: {$ref: "#/components/schemas/ProducerPartition"}
        expected_version: {type: integer, format: int64, minimum: 0, nullable: true, description: "Required in a versioned topic. The key's version, or 0 for a new key."}
    Header:
      type: object
      description: It has exactly one value field.
      required: [name]
      properties:
        name: {type: string}
        value_text: {type: string, nullable: true}
        value_base64: {type: string, format: byte, nullable: true}
        value: {type: string, format: byte, nullable: true}
    Event:
      type: object
      description: >-
        It has exactly one data field. encoding=base64 uses data, key and value. encoding=text uses the suffix _text for
        valid UTF-8, and otherwise _base64. encoding=json also uses data_json where that is exact. A tombstone has data null.
      required: [offset, request_id, timestamp]
      properties:
        offset: {$ref: "#/components/schemas/Offset"}
        request_id: {$ref: "#/components/schemas/RequestID"}
        timestamp: {type: string, format: date-time}
        topic: {$ref: "#/components/schemas/TopicName"}
        writer: {type: string, description: The name of the token that appended the event}
        data_json: {nullable: true, description: Any JSON value}
        data_text: {type: string}
        data_base64: {type: string, format: byte}
        data: {type: string, format: byte, nullable: true}
        key_text: {type: string}
        key_base64: {type: string, format: byte}
        key: {type: string, format: byte}
        headers: {type: array, items: {$ref: "#/components/schemas/Header"}}
        producer_time_ms: {$ref: "#/components/schemas/ProducerTime"}
        producer_partition: {$ref: "#/components/schemas/ProducerPartition"}
        version: {type: integer, format: int64, minimum: 1, description: The version of the key. Only events of versioned topics have it.}
    Page:
      type: object
      required: [events, next_offset]
      properties:
        events: {type: array, items: {$ref: "#/components/schemas/Event"}}
        next_offset: {type: integer, format: int64, description: The from of the next request}
        end_offset: {type: integer, format: int64, description: The offset after the last committed event. Only a leader read has it.}
        end_unconfirmed: {type: boolean, description: "The page ends where this member's log does, and other members may have more events."}
        until_reached: {type: boolean, description: No more events precede until.}
        repeat_since: {type: boolean, description: No event has reached since yet. Repeat the same request.}
    Receipt:
      type: object
      required: [offset, duplicate]
      properties:
        offset: {$ref: "#/components/schemas/Offset"}
        count: {type: integer, description: The number of events. Only /v1/appends returns it.}
        duplicate: {type: boolean, description: The events were already stored.}
    Problem:
      type: object
      required: [code, detail, status, title]
      properties:
        start_offset: {type: integer, format: int64, description: The first offset of the log. Only the code trimmed has it.}
        version: {type: integer, format: int64, description: "The key's version, if last=1 finds that a trim has removed its newest event"}
        code:
          type: string
          enum: [invalid_request, unauthenticated, forbidden, not_found, trimmed, history_mismatch, predecessor_missing, version_conflict, fenced,
            too_large, request_id_conflict, overloaded, quota_exceeded, no_quorum, lagging, outcome_unknown, storage_full, superseded]
        detail: {type: string, description: The cause and the remedy}
        outcome: {type: string, enum: [refused, unknown], description: With unknown the append may be stored. Retry it with the same request ID.}
        status: {type: integer}
        title: {type: string}
    RequestLocation:
      type: object
      required: [offset, count]
      properties:
        offset: {$ref: "#/components/schemas/Offset"}
        count: {type: integer, format: int64}

    Topic:
      type: object
      required: [name, partition_count, first_offset]
      properties:
        name: {$ref: "#/components/schemas/TopicName"}
        partition_count: {type: integer, format: int64}
        first_offset: {$ref: "#/components/schemas/Offset"}
        versioned: {type: boolean}
    Writer:
      type: object
      required: [name, epoch]
      properties:
        name: {type: string}
        epoch: {type: integer, format: int64}
        owner: {type: string, description: "The token name that may start and delete the writer, besides admins"}
    WriterList:
      type: object
      required: [writers]
      properties:
        writers: {type: array, items: {$ref: "#/components/schemas/Writer"}}
    TopicList:
      type: object
      required: [topics]
      properties:
        topics: {type: array, items: {$ref: "#/components/schemas/Topic"}}
    TopicCreation:
      type: object
      additionalProperties: false
      properties:
        partition_count: {type: integer, minimum: 1, maximum: 256, description: The default is 12. It can never change.}
        versioned: {type: boolean, description: Each event needs a key and expected_version. It can never change.}
    Cursor:
      type: object
      required: [name, next_offset, version]
      properties:
        name: {type: string}
        next_offset: {$ref: "#/components/schemas/Offset"}
        version: {type: integer, format: int64, description: It rises with each write.}
        owner: {type: string, description: The token name that may change the cursor besides admins}
        has_no_kafka_offset: {type: boolean, description: "The last commit was Kafka's -1, so Kafka consumers ignore next_offset."}
        lag: {type: integer, format: int64, description: The number of events from next_offset on. Only lists have it.}
        has_consumers: {type: boolean, description: The cursor's Kafka group may have consumers. Only lists have it.}
        passed_by_trim: {type: boolean, description: A trim has removed events that the cursor had not read. Only lists have it.}
        moves_with_appends: {type: boolean, description: An append's move_cursor has set next_offset. Only lists have it.}
    CursorList:
      type: object
      required: [cursors]
      properties:
        cursors: {type: array, items: {$ref: "#/components/schemas/Cursor"}}
    CursorWrite:
      type: object
      additionalProperties: false
      required: [next_offset]
      properties:
        name: {type: string, description: It must equal the name in the path.}
        next_offset: {$ref: "#/components/schemas/Offset"}
        version: {type: integer, format: int64, description: The same condition as if_version}
        owner: {type: string, description: Only an admin may change it. An empty string removes the owner.}

    Health:
      type: object
      required: [alive]
      properties:
        alive: {type: boolean}
    Readiness:
      type: object
      required: [ready]
      properties:
        ready: {type: boolean}
    Status:
      type: object
      required: [name, role, state, version, leader, term, end_offset, has_quorum, waiting_for, ready, cluster_id]
      properties:
        name: {type: string}
        role: {$ref: "#/components/schemas/Role"}
        state: {type: string, enum: [leader, replica, candidate, recovering, serving]}
        version: {type: string}
        uptime_ms: {type: integer, format: int64}
        feature_level: {type: integer, format: int64}
        max_feature_level: {type: integer, format: int64}
        leader: {type: string, nullable: true}
        term: {type: integer, format: int64}
        start_offset: {$ref: "#/components/schemas/Offset"}
        end_offset: {$ref: "#/components/schemas/Offset"}
        has_quorum: {type: boolean}
        commit_stalled: {type: boolean}
        link_congested: {type: boolean}
        superseded: {type: boolean}
        commit_blockers: {type: array, items: {$ref: "#/components/schemas/CommitBlocker"}}
        slow_voters: {type: array, items: {$ref: "#/components/schemas/SlowVoter"}}
        transfer_hold_down_seconds: {type: integer, format: int64}
        waiting_for: {type: array, items: {type: string}}
        ready: {type: boolean}
        cluster_id: {type: string}
        allows_unpinned_reads: {type: boolean}
        damaged: {type: boolean}
        awaits_creation: {type: boolean}
        fork: {$ref: "#/components/schemas/ForkStatus"}
        voters: {type: array, items: {$ref: "#/components/schemas/Endpoint"}}
        warnings: {type: array, items: {type: string}}
        assignments: {type: array, items: {$ref: "#/components/schemas/VoterAssignment"}}
        zone: {type: string}
        cross_zone_sent_bytes: {type: integer, format: int64}
        draining: {type: boolean}
        settings: {type: array, items: {$ref: "#/components/schemas/Setting"}}
        learners: {type: array, items: {$ref: "#/components/schemas/Endpoint"}}
        accepted_attestation: {type: string}
        commit_latency: {$ref: "#/components/schemas/LatencySummary"}
        appends: {$ref: "#/components/schemas/AppendCounts"}
        cursors: {type: array, items: {$ref: "#/components/schemas/Cursor"}}
        catch_up: {$ref: "#/components/schemas/CatchUpProgress"}
        archive: {$ref: "#/components/schemas/ArchiveStatus"}
        key_index: {$ref: "#/components/schemas/KeyIndexStatus"}
        credentials: {$ref: "#/components/schemas/CredentialsStatus"}
    ForkStatus:
      type: object
      description: What `quorlog cluster fork` needs to know of a voter
      required: [address, voters, last_term, last_index, end_offset]
      properties:
        address: {type: string}
        voters: {type: array, items: {$ref: "#/components/schemas/Endpoint"}}
        last_term: {type: integer}
        last_index: {type: integer}
        end_offset: {type: integer}
        has_lost_batches: {type: boolean}
        order: {$ref: "#/components/schemas/Fork"}
    Fork:
      type: object
      required: [parent_id, cluster_id, end_offset, last_index, voters]
      properties:
        parent_id: {type: string}
        cluster_id: {type: string}
        end_offset: {type: integer}
        last_index: {type: integer}
        commit_end_offset: {type: integer}
        purpose: {type: string}
        voters: {type: array, items: {$ref: "#/components/schemas/Endpoint"}}
    VoterAssignment:
      type: object
      required: [generation, name, address]
      properties:
        generation: {type: integer, format: int64}
        version: {type: integer, format: int64}
        name: {type: string}
        directory_id: {type: string}
        address: {type: string}
        zone: {type: string}
    AssignRequest:
      type: object
      required: [if_generation]
      properties:
        if_generation: {type: integer, format: int64, description: The slot's generation before the change. Another one gets version_conflict.}
        address: {type: string, description: The advertised address of the process. The default is the slot's.}
        name: {type: string, description: The name of the process. The default is the slot's.}
        zone: {type: string}
    AssignProgress:
      type: object
      required: [state, detail, assignment]
      properties:
        state: {type: string, enum: [waiting, copying, recovering, done]}
        detail: {type: string}
        assignment: {$ref: "#/components/schemas/VoterAssignment"}
        copied_batch_count: {type: integer, format: int64}
        committed_batch_count: {type: integer, format: int64}
    CommitBlocker:
      type: object
      required: [name, cause]
      properties:
        name: {type: string}
        cause: {type: string}
    SlowVoter:
      type: object
      required: [name, cause, measured, alternative, alternative_measured]
      properties:
        name: {type: string}
        cause: {type: string}
        measured: {$ref: "#/components/schemas/VoterMeasurement"}
        alternative: {type: string}
        alternative_measured: {$ref: "#/components/schemas/VoterMeasurement"}
    VoterMeasurement:
      type: object
      required: [round_trip_ms, loss_ratio, paused_ms]
      properties:
        round_trip_ms: {type: number}
        loss_ratio: {type: number}
        paused_ms: {type: integer, format: int64}
    Endpoint:
      type: object
      required: [name, address]
      properties:
        name: {type: string}
        address: {type: string}
    LatencySummary:
      type: object
      required: [p50_ms, p99_ms]
      properties:
        p50_ms: {type: number}
        p99_ms: {type: number}
    AppendCounts:
      type: object
      required: [acknowledged_by_wait_us, failed_count, pending_count]
      properties:
        acknowledged_by_wait_us: {type: object, additionalProperties: {type: integer, format: int64}}
        failed_count: {type: integer, format: int64}
        pending_count: {type: integer, format: int64}
    CatchUpProgress:
      type: object
      required: [end_offset, target_end_offset, copied_bytes, bytes_from_leader, bytes_per_second, remaining_seconds]
      properties:
        end_offset: {$ref: "#/components/schemas/Offset"}
        target_end_offset: {$ref: "#/components/schemas/Offset"}
        copied_bytes: {type: integer, format: int64}
        bytes_from_leader: {type: integer, format: int64}
        bytes_per_second: {type: number}
        remaining_seconds: {type: number}
    ArchiveStatus:
      type: object
      required: [location, end_offset, object_count, total_bytes, checkpoint_end_offset, uploader, lag_seconds, local_start_offset, free_bytes, failing]
      properties:
        location: {type: string}
        end_offset: {$ref: "#/components/schemas/Offset"}
        object_count: {type: integer, format: int64}
        total_bytes: {type: integer, format: int64}
        checkpoint_end_offset: {$ref: "#/components/schemas/Offset"}
        uploader: {type: string}
        lag_seconds: {type: number}
        local_start_offset: {$ref: "#/components/schemas/Offset"}
        free_bytes: {type: integer, format: int64}
        failing: {type: boolean}
        superseded_by: {type: string}
    KeyIndexStatus:
      type: object
      required: [end_offset, missing_event_count, scanned_event_count, run_count, archived_run_count, disk_bytes]
      properties:
        end_offset: {$ref: "#/components/schemas/Offset"}
        missing_event_count: {type: integer, format: int64}
        scanned_event_count: {type: integer, format: int64}
        run_count: {type: integer, format: int64}
        archived_run_count: {type: integer, format: int64}
        disk_bytes: {type: integer, format: int64}
    CredentialsStatus:
      type: object
      required: [certificate_id, certificate_expires_at, ca_ids, gossip_key_ids, token_key_ids, revoked_token_count]
      properties:
        certificate_id: {type: string}
        certificate_expires_at: {type: string, format: date-time}
        ca_ids: {type: array, items: {type: string}}
        gossip_key_ids: {type: array, items: {type: string}}
        token_key_ids: {type: array, items: {type: string}}
        revoked_token_count: {type: integer, format: int64}
    ReplicaReport:
      type: object
      required: [replicas, gateways]
      properties:
        replicas: {type: array, items: {$ref: "#/components/schemas/StatusReply"}}
        gateways: {type: array, items: {$ref: "#/components/schemas/StatusReply"}}
    StatusReply:
      type: object
      required: [name, role, response_ms]
      properties:
        name: {type: string}
        role: {$ref: "#/components/schemas/Role"}
        response_ms: {type: integer, format: int64}
        status: {nullable: true, allOf: [{$ref: "#/components/schemas/Status"}], description: Null if the member did not answer in time}
    MemberList:
      type: object
      required: [members]
      properties:
        members: {type: array, items: {$ref: "#/components/schemas/Member"}}
    Member:
      type: object
      required: [name, role, state, phi, address, http_url]
      properties:
        name: {type: string}
        role: {$ref: "#/components/schemas/Role"}
        state: {type: string, enum: [alive, suspect, dead, left]}
        phi: {type: number, nullable: true}
        address: {type: string}
        http_url: {type: string}
        zone: {type: string}
        kafka_address: {type: string}
        accusations: {type: array, items: {$ref: "#/components/schemas/Accusation"}}
        impairments: {type: array, items: {$ref: "#/components/schemas/Impairment"}}
    Setting:
      type: object
      required: [name, value, default, description]
      properties:
        name: {type: string}
        value: {type: string}
        default: {type: string}
        description: {type: string}
    SettingList:
      type: object
      required: [settings]
      properties:
        settings: {type: array, items: {$ref: "#/components/schemas/Setting"}}
    SettingValue:
      type: object
      required: [value]
      properties:
        value: {type: string}
    TrimRequest:
      type: object
      description: It has either before_offset or before_time.
      properties:
        before_offset: {$ref: "#/components/schemas/Offset"}
        before_time: {type: string, format: date-time}
        pass_cursors: {type: array, items: {type: string}, description: The cursors and Kafka groups that may lose unread events}
        dry_run: {type: boolean}
    TrimResult:
      type: object
      required: [start_offset, event_count, byte_count, passed_cursors, blocking_cursors, dry_run]
      properties:
        start_offset: {$ref: "#/components/schemas/Offset"}
        event_count: {type: integer, format: int64}
        byte_count: {type: integer, format: int64, description: An estimate of the stored size}
        passed_cursors: {type: array, items: {$ref: "#/components/schemas/PassedCursor"}}
        blocking_cursors: {type: array, items: {$ref: "#/components/schemas/PassedCursor"}, description: The trim stops at the first.}
        dry_run: {type: boolean}
    PassedCursor:
      type: object
      required: [name, next_offset]
      properties:
        name: {type: string}
        next_offset: {$ref: "#/components/schemas/Offset"}
    Accusation:
      type: object
      required: [accuser, reason]
      properties:
        accuser: {type: string}
        reason: {type: string}
    Impairment:
      type: object
      required: [cause, reporter, evidence]
      properties:
        cause: {type: string}
        reporter: {type: string}
        evidence: {type: string}
    Usage:
      type: object
      required: [tokens, topics]
      properties:
        tokens: {type: array, maxItems: 20, items: {$ref: "#/components/schemas/UsageRate"}}
        topics: {type: array, maxItems: 20, items: {$ref: "#/components/schemas/UsageRate"}}
    UsageRate:
      type: object
      required: [name, events_per_second, bytes_per_second]
      properties:
        name: {type: string}
        events_per_second: {type: number}
        bytes_per_second: {type: number}
    ElectionReport:
      type: object
      required: [elections, unreachable_voters]
      properties:
        elections: {type: array, items: {$ref: "#/components/schemas/Election"}}
        unreachable_voters: {type: array, items: {type: string}}
    Election:
      type: object
      required: [time, outcome, term, explanation, events]
      properties:
        time: {type: string, format: date-time}
        outcome: {type: string, enum: [elected, transferred, declined, tolerated, unresolved]}
        term: {type: integer, format: int64}
        leader: {type: string}
        new_term: {type: integer, format: int64}
        winner: {type: string}
        commit_gap_ms: {type: number}
        explanation: {type: array, items: {type: string}}
        events: {type: array, items: {$ref: "#/components/schemas/ElectionEvent"}}
    ElectionEvent:
      type: object
      required: [time, voter, term, kind]
      properties:
        time: {type: string, format: date-time}
        voter: {type: string}
        term: {type: integer, format: int64}
        kind: {type: string}
        peer: {type: string}
        evidence: {$ref: "#/components/schemas/LeaderEvidence"}
        slow_leader: {$ref: "#/components/schemas/SlowVoter"}
        commit_gap_ms: {type: number}
    LeaderEvidence:
      type: object
      required: [phi, silence_ms, kernel, allowance_raised]
      properties:
        reason: {type: string}
        phi: {type: number}
        silence_ms: {type: integer, format: int64}
        kernel: {type: string}
        allowance_raised: {type: boolean}
