openapi: 3.1.0
info:
  title: Lockstep
  version: "1"
  description: Any node answers any request. Tables are named `dataset.table`.
security:
  - token: []
paths:
  /v1/query:
    post:
      operationId: query
      summary: Run statements that all read one version.
      requestBody:
        required: true
        content:
          application/json: {schema: {$ref: "#/components/schemas/QueryRequest"}}
      responses:
        "200":
          description: The results. With the Arrow media type in `Accept`, one statement's rows.
          headers:
            Lockstep-Version:
              description: The version that an Arrow response reads.
              schema: {type: integer}
            Lockstep-Staleness-Ms:
              description: The `staleness_ms` of an Arrow response.
              schema: {type: integer}
            Lockstep-Preferred-Nodes:
              description: Comma-separated URLs of the nodes that own the queried dataset.
              schema: {type: string}
          content:
            application/json: {schema: {$ref: "#/components/schemas/QueryResponse"}}
            application/vnd.apache.arrow.stream: {}
        default: {$ref: "#/components/responses/Error"}
  /v1/queries:
    get:
      operationId: listQueries
      summary: List the token's running statements on all nodes. An admin sees those of all tokens.
      responses:
        "200":
          description: The statements, oldest first.
          content:
            application/json:
              schema:
                type: object
                required: [queries, unreachable_nodes]
                additionalProperties: false
                properties:
                  queries:
                    type: array
                    items:
                      type: object
                      required: [id, node, elapsed_ms, token_id, sql]
                      additionalProperties: false
                      properties:
                        id: {type: string}
                        node: {type: string, description: The node that executes it.}
                        elapsed_ms: {type: integer}
                        token_id: {type: string}
                        sql: {type: string, description: "The first 2,000 characters."}
                  unreachable_nodes:
                    description: The nodes whose clients' statements are missing from the list.
                    type: array
                    items: {type: string}
        default: {$ref: "#/components/responses/Error"}
  /v1/queries/{id}:
    delete:
      operationId: cancelQuery
      summary: Cancel a listed statement. The status is 404 if it is not running.
      parameters: [{name: id, in: path, required: true, schema: {type: string}}]
      responses:
        "204": {description: "The statement fails, unless it is already committing."}
        default: {$ref: "#/components/responses/Error"}
  /v1/commits:
    post:
      operationId: commit
      summary: Apply operations atomically.
      parameters: [{$ref: "#/components/parameters/IdempotencyKey"}]
      requestBody:
        required: true
        content:
          application/json: {schema: {$ref: "#/components/schemas/CommitRequest"}}
          multipart/form-data:
            schema:
              type: object
              required: [commit]
              properties:
                commit: {$ref: "#/components/schemas/CommitRequest"}
              additionalProperties: {description: "A CSV, NDJSON, Parquet or Arrow file."}
      responses:
        "200":
          description: The commit is durable and visible.
          content:
            application/json:
              schema:
                type: object
                required: [version, replayed]
                additionalProperties: false
                properties:
                  version: {type: integer}
                  replayed: {type: boolean}
                  kept_row_count: {type: integer, description: "The new rows that PUBLISH BRANCH has left unchanged. Absent in a replay."}
                  skipped_row_count: {type: integer, description: "The rows that a MAX FUTURE has excluded. Absent if none, and in a replay."}
                  unreached_archives: {type: array, items: {type: string}, description: "The materialized views whose expired rows a delete has left, because it tests a column that is not their key. Absent if none, and in a replay."}
        default: {$ref: "#/components/responses/Error"}
  /v1/commits/{key}:
    get:
      operationId: getOutcome
      summary: Look up the state of an idempotency key.
      parameters: [{name: key, in: path, required: true, schema: {type: string}}]
      responses:
        "200": {$ref: "#/components/responses/State"}
        default: {$ref: "#/components/responses/Error"}
  /v1/intents:
    get:
      operationId: listIntents
      summary: List the commits in progress.
      responses:
        "200":
          description: The open intents.
          content:
            application/json:
              schema:
                type: object
                required: [intents]
                additionalProperties: false
                properties:
                  intents:
                    type: array
                    items:
                      type: object
                      additionalProperties: false
                      properties:
                        key: {type: string}
                        principal: {type: string, description: Absent for a shared key.}
                        attempt: {type: string}
                        node: {type: string}
                        created_at: {type: string, format: date-time}
        default: {$ref: "#/components/responses/Error"}
    post:
      operationId: openIntent
      summary: Open an attempt for a client that uploads its own files.
      parameters: [{$ref: "#/components/parameters/IdempotencyKey"}]
      responses:
        "200": {$ref: "#/components/responses/State"}
        default: {$ref: "#/components/responses/Error"}
  /v1/intents/{attempt}:
    parameters:
      - {name: attempt, in: path, required: true, schema: {type: string}}
      - {$ref: "#/components/parameters/IdempotencyKey"}
    put:
      operationId: renewIntent
      summary: Keep an attempt open.
      responses:
        "200": {$ref: "#/components/responses/State"}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: abandonIntent
      summary: Discard an attempt, unless it has finished.
      responses:
        "200": {$ref: "#/components/responses/State"}
        default: {$ref: "#/components/responses/Error"}
  /v1/intents/{attempt}/sign:
    parameters:
      - {name: attempt, in: path, required: true, schema: {type: string}}
      - {$ref: "#/components/parameters/IdempotencyKey"}
    post:
      operationId: signStoreRequest
      summary: Sign an S3 request that creates or reads a staged file of an open attempt.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [method, uri, region]
              properties:
                method: {type: string}
                uri: {type: string}
                region: {type: string}
                headers: {type: object, additionalProperties: {type: array, items: {type: string}}}
      responses:
        "200":
          description: The headers to add to the request.
          content:
            application/json:
              schema:
                type: object
                required: [uri, headers]
                additionalProperties: false
                properties:
                  uri: {type: string}
                  headers: {type: object, additionalProperties: {type: array, items: {type: string}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/retention:
    get:
      operationId: getRetention
      summary: Get the retention period of the warehouse.
      responses:
        "200": {$ref: "#/components/responses/Retention"}
        default: {$ref: "#/components/responses/Error"}
    put:
      operationId: setRetention
      summary: Set the retention period. Every retained version gets the new period from now.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [period_ms]
              additionalProperties: false
              properties:
                period_ms: {type: integer, minimum: 1000}
      responses:
        "200": {$ref: "#/components/responses/Retention"}
        default: {$ref: "#/components/responses/Error"}
  /v1/pins:
    get:
      operationId: listRetainedRanges
      summary: List the versions that pins, tags and the retention period keep.
      responses:
        "200":
          description: The ranges of readable versions, oldest first.
          content:
            application/json:
              schema:
                type: object
                required: [ranges]
                additionalProperties: false
                properties:
                  ranges:
                    type: array
                    items:
                      type: object
                      required: [first_version, last_version, reason]
                      additionalProperties: false
                      properties:
                        first_version: {type: integer}
                        last_version: {type: [integer, "null"], description: Null in the range of the latest version.}
                        reason: {type: string, enum: [pin, tag, period]}
        default: {$ref: "#/components/responses/Error"}
    post:
      operationId: createPin
      summary: Keep a version readable for the retention period.
      requestBody: {$ref: "#/components/requestBodies/Selector"}
      responses:
        "200": {$ref: "#/components/responses/Pin"}
        default: {$ref: "#/components/responses/Error"}
  /v1/pins/{id}:
    put:
      operationId: renewPin
      summary: Restart the retention period of a pin.
      parameters: [{name: id, in: path, required: true, schema: {type: string}}]
      responses:
        "200": {$ref: "#/components/responses/Pin"}
        default: {$ref: "#/components/responses/Error"}
  /v1/branches:
    get:
      operationId: listBranches
      summary: List the branches, and check each against the latest version.
      responses:
        "200":
          description: The branches, by name.
          content:
            application/json:
              schema:
                type: object
                required: [version, branches]
                additionalProperties: false
                properties:
                  version: {type: integer}
                  branches: {type: array, items: {$ref: "#/components/schemas/Branch"}}
        default: {$ref: "#/components/responses/Error"}
  /v1/tags:
    get:
      operationId: listTags
      summary: List the tags.
      responses:
        "200":
          description: The tags, by name.
          content:
            application/json:
              schema:
                type: object
                required: [tags]
                additionalProperties: false
                properties:
                  tags: {type: array, items: {$ref: "#/components/schemas/Tag"}}
        default: {$ref: "#/components/responses/Error"}
  /v1/tags/{name}:
    parameters: [{name: name, in: path, required: true, schema: {type: string}}]
    put:
      operationId: createTag
      summary: Name a version, and keep it readable until the tag is deleted.
      requestBody: {$ref: "#/components/requestBodies/Selector"}
      responses:
        "200":
          description: The tag.
          content:
            application/json: {schema: {$ref: "#/components/schemas/Tag"}}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: deleteTag
      summary: Delete a tag.
      responses:
        "204": {description: The tag is deleted.}
        default: {$ref: "#/components/responses/Error"}
  /v1/positions:
    get:
      operationId: listPositions
      summary: List the stream positions of a dataset.
      parameters:
        - {name: dataset, in: query, required: true, schema: {type: string}}
        - {name: version, in: query, schema: {type: integer}}
      responses:
        "200":
          description: The positions, in the order of their names.
          content:
            application/json:
              schema:
                type: object
                required: [version, positions]
                additionalProperties: false
                properties:
                  version: {type: integer}
                  positions:
                    type: array
                    items:
                      type: object
                      required: [stream, position]
                      additionalProperties: false
                      properties:
                        stream: {type: string}
                        position: {type: integer}
        default: {$ref: "#/components/responses/Error"}
  /v1/log:
    get:
      operationId: listCommits
      summary: List retained commits, newest first.
      parameters:
        - {name: table, in: query, schema: {type: string}}
        - {name: max_version, in: query, schema: {type: integer}}
        - {name: limit, in: query, schema: {type: integer, default: 100, maximum: 1000}}
      responses:
        "200":
          description: The commits that the token may see.
          content:
            application/json:
              schema:
                type: object
                required: [commits]
                additionalProperties: false
                properties:
                  next_max_version:
                    type: integer
                    description: Where the next page starts. A page can be short before the end.
                  commits:
                    type: array
                    items:
                      type: object
                      additionalProperties: false
                      properties:
                        version: {type: integer}
                        timestamp: {type: string, format: date-time}
                        key: {type: string}
                        principal: {type: string, description: Absent for a shared key.}
                        message: {type: string}
                        tables: {type: array, items: {type: string}}
        default: {$ref: "#/components/responses/Error"}
  /v1/diff:
    get:
      operationId: diffVersions
      summary: List the tables and views that differ between two versions.
      parameters:
        - {name: from_version, in: query, required: true, schema: {type: integer}}
        - {name: to_version, in: query, schema: {type: integer}}
        - {name: table, in: query, schema: {type: string}, description: "Only this table, with rows."}
        - {name: limit, in: query, schema: {type: integer, default: 100}}
      responses:
        "200":
          description: The differences that the token may see.
          content:
            application/json:
              schema:
                type: object
                required: [from_version, to_version, tables]
                additionalProperties: false
                properties:
                  from_version: {type: integer}
                  to_version: {type: integer}
                  tables:
                    type: array
                    items:
                      type: object
                      required: [table, change]
                      properties:
                        table: {type: string}
                        change: {enum: [created, dropped, changed]}
                        view: {type: boolean}
                        previous_name: {type: string}
                        added_row_count: {type: integer}
                        removed_row_count: {type: integer}
                        schema_changes: {type: array, items: {type: string}}
                  rows:
                    type: object
                    additionalProperties: false
                    properties:
                      columns: {type: array, items: {type: string}}
                      added: {type: array, items: {type: array}}
                      removed: {type: array, items: {type: array}}
                      truncated: {type: boolean}
        default: {$ref: "#/components/responses/Error"}
  /v1/diff/rows:
    get:
      operationId: streamDiffRows
      summary: Stream all rows of a table that differ between two versions.
      parameters:
        - {name: from_version, in: query, required: true, schema: {type: integer}}
        - {name: to_version, in: query, schema: {type: integer}}
        - {name: table, in: query, required: true, schema: {type: string}}
      responses:
        "200":
          description: >-
            A line with from_version, to_version and columns, then one with change (removed or added)
            and row for each row. After a failure, the response lacks its last chunk.
          content:
            application/x-ndjson:
              schema: {type: string}
        default: {$ref: "#/components/responses/Error"}
  /v1/system/{table}:
    get:
      operationId: readSystemTable
      summary: Read a system table without SQL, and so without waiting behind queries.
      parameters:
        - name: table
          in: path
          required: true
          schema:
            type: string
            enum: [nodes, request_history, query_log, commits, table_storage, shards, maintenance_jobs]
        - {name: slowest, in: query, schema: {type: integer}, description: Keeps this many of the slowest rows of query_log.}
        - {name: start_ms, in: query, schema: {type: integer}, description: "Keeps the rows of request_history, or the slowest ones, from this Unix time on."}
        - {name: sizes, in: query, schema: {type: boolean}, description: "With false, the sizes in table_storage are null, which is faster."}
      responses:
        "200":
          description: The rows that the token may see.
          content:
            application/json:
              schema:
                type: object
                required: [time, columns, rows]
                additionalProperties: false
                properties:
                  time: {type: string, description: The node's clock.}
                  columns: {type: array, items: {type: string}}
                  rows: {type: array, items: {type: array}}
        default: {$ref: "#/components/responses/Error"}
  /v1/datasets:
    get:
      operationId: listDatasets
      summary: List the readable datasets with their query load.
      responses:
        "200":
          description: The datasets in name order.
          content:
            application/json:
              schema:
                type: object
                required: [datasets]
                additionalProperties: false
                properties:
                  datasets:
                    type: array
                    items:
                      type: object
                      required: [dataset, query_cores, nodes]
                      additionalProperties: false
                      properties:
                        dataset: {type: string}
                        query_cores: {type: number, description: The cores that its queries used in about the last 10 s.}
                        nodes: {type: array, items: {type: string}, description: The nodes that serve it.}
        default: {$ref: "#/components/responses/Error"}
  /v1/tables:
    get:
      operationId: listTables
      summary: List the readable tables with their sizes.
      parameters: [{name: dataset, in: query, schema: {type: string}}]
      responses:
        "200":
          description: The tables of the latest version in name order.
          content:
            application/json:
              schema:
                type: object
                required: [version, tables]
                additionalProperties: false
                properties:
                  version: {type: integer}
                  tables:
                    type: array
                    items:
                      type: object
                      required: [table, stored_row_count, stored_bytes, file_count, last_commit_version, last_commit_time]
                      additionalProperties: false
                      properties:
                        table: {type: string}
                        stored_row_count: {type: integer, description: Includes deleted and replaced rows until compaction.}
                        stored_bytes: {type: integer}
                        file_count: {type: integer}
                        last_commit_version: {type: integer, description: Compaction does not change it.}
                        last_commit_time: {type: [string, "null"], format: date-time, description: Null once that version has expired.}
        default: {$ref: "#/components/responses/Error"}
  /v1/tables/{dataset}/{table}:
    get:
      operationId: describeTable
      summary: Describe a table.
      parameters:
        - {name: dataset, in: path, required: true, schema: {type: string}}
        - {name: table, in: path, required: true, schema: {type: string}}
        - {name: version, in: query, schema: {type: integer}}
        - {name: branch, in: query, schema: {type: string}}
      responses:
        "200":
          description: The table at the given or the latest version.
          content:
            application/json:
              schema:
                type: object
                required: [version, table, table_id, columns, primary_key, clustering, schema]
                additionalProperties: false
                properties:
                  version: {type: integer}
                  table: {type: string}
                  table_id: {type: integer}
                  schema_id: {type: integer}
                  columns:
                    type: array
                    items:
                      type: object
                      additionalProperties: false
                      properties:
                        name: {type: string}
                        type: {type: string}
                        nullable: {type: boolean}
                  primary_key: {type: array, items: {type: string}}
                  clustering: {type: array, items: {type: string}}
                  latest_by: {type: string}
                  ttl: {type: string}
                  schema: {type: string, contentEncoding: base64}
        default: {$ref: "#/components/responses/Error"}
  /v1/issuers:
    get:
      operationId: listIssuers
      summary: List the applications that sign JWTs.
      responses:
        "200":
          description: The issuers.
          content:
            application/json:
              schema:
                type: object
                required: [issuers]
                additionalProperties: false
                properties:
                  issuers: {type: array, items: {$ref: "#/components/schemas/Issuer"}}
        default: {$ref: "#/components/responses/Error"}
    post:
      operationId: createIssuer
      summary: Accept the JWTs of an application.
      requestBody:
        required: true
        content:
          application/json: {schema: {$ref: "#/components/schemas/Issuer"}}
      responses:
        "200":
          description: The issuer.
          content:
            application/json: {schema: {$ref: "#/components/schemas/Issuer"}}
        default: {$ref: "#/components/responses/Error"}
  /v1/issuers/{name}:
    parameters: [{name: name, in: path, required: true, schema: {type: string}}]
    put:
      operationId: replaceIssuer
      summary: Replace all keys and settings of an issuer.
      requestBody:
        required: true
        content:
          application/json: {schema: {$ref: "#/components/schemas/Issuer"}}
      responses:
        "200":
          description: The issuer.
          content:
            application/json: {schema: {$ref: "#/components/schemas/Issuer"}}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: deleteIssuer
      summary: Refuse all JWTs of an issuer.
      responses:
        "204": {description: The issuer is deleted.}
        default: {$ref: "#/components/responses/Error"}
  /v1/issuers/{name}/enable:
    post:
      operationId: enableIssuer
      summary: Enable an issuer that was restored from a backup.
      parameters: [{name: name, in: path, required: true, schema: {type: string}}]
      responses:
        "204": {description: The issuer is enabled.}
        default: {$ref: "#/components/responses/Error"}
  /v1/quotas:
    get:
      operationId: listQuotas
      summary: List the limits on tenants and tokens.
      responses:
        "200":
          description: The quotas.
          content:
            application/json:
              schema:
                type: object
                required: [quotas]
                additionalProperties: false
                properties:
                  quotas: {type: array, items: {$ref: "#/components/schemas/Quota"}}
        default: {$ref: "#/components/responses/Error"}
  /v1/quotas/{subject}:
    parameters:
      - name: subject
        in: path
        required: true
        schema: {type: string}
        description: "`tenant:ID`, `principal:NAME`, `token:ID`, `issuer:NAME tenant:ID`, or `issuer:NAME` for each of its tenants."
    put:
      operationId: setQuota
      summary: Replace all limits of a subject.
      requestBody:
        required: true
        content:
          application/json: {schema: {$ref: "#/components/schemas/Quota"}}
      responses:
        "200":
          description: The quota.
          content:
            application/json: {schema: {$ref: "#/components/schemas/Quota"}}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: deleteQuota
      summary: Remove the limits of a subject.
      responses:
        "204": {description: The quota is deleted.}
        default: {$ref: "#/components/responses/Error"}
  /v1/tokens:
    get:
      operationId: listTokens
      summary: List the tokens, without their secrets.
      responses:
        "200":
          description: The tokens, oldest first.
          content:
            application/json:
              schema:
                type: object
                required: [tokens]
                additionalProperties: false
                properties:
                  tokens: {type: array, items: {$ref: "#/components/schemas/Token"}}
        default: {$ref: "#/components/responses/Error"}
    post:
      operationId: createToken
      summary: Create a token.
      requestBody:
        required: true
        content:
          application/json: {schema: {$ref: "#/components/schemas/Token"}}
      responses:
        "200":
          description: The token. Only this response holds its secret.
          content:
            application/json: {schema: {$ref: "#/components/schemas/Token"}}
        default: {$ref: "#/components/responses/Error"}
  /v1/tokens/{id}:
    delete:
      operationId: revokeToken
      summary: Revoke a token.
      parameters: [{name: id, in: path, required: true, schema: {type: string}}]
      responses:
        "204": {description: The token is revoked.}
        default: {$ref: "#/components/responses/Error"}
  /v1/tokens/{id}/enable:
    post:
      operationId: enableToken
      summary: Enable a token that was restored from a backup.
      parameters: [{name: id, in: path, required: true, schema: {type: string}}]
      responses:
        "204": {description: The token is enabled.}
        default: {$ref: "#/components/responses/Error"}
  /v1/verify:
    post:
      operationId: verify
      summary: Check every object that a retained version references.
      parameters:
        - {name: resume, in: query, schema: {type: string}, description: "The last `cursor` in the progress of an interrupted run, whose files are not checked again."}
      responses:
        "200": {$ref: "#/components/responses/Progress"}
        default: {$ref: "#/components/responses/Error"}
  /v1/imports:
    post:
      operationId: importIceberg
      tags: [iceberg]
      summary: Make a table equal the current snapshot of an Iceberg metadata file, in one commit.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [table, iceberg]
              additionalProperties: false
              properties:
                table: {type: string}
                iceberg: {type: string, description: The URI of the metadata file.}
                create: {type: boolean, default: false}
      responses:
        "200": {$ref: "#/components/responses/Progress"}
        default: {$ref: "#/components/responses/Error"}
  /v1/backups:
    post:
      operationId: createBackup
      summary: Back up the latest version and the tagged ones.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [uri]
              additionalProperties: false
              properties:
                uri: {type: string}
      responses:
        "200": {$ref: "#/components/responses/Progress"}
        default: {$ref: "#/components/responses/Error"}
    get:
      operationId: listBackups
      summary: List the backups at a location, oldest first.
      parameters:
        - {name: uri, in: query, required: true, schema: {type: string}}
      responses:
        "200":
          description: The backups.
          content:
            application/json:
              schema:
                type: object
                required: [backups]
                additionalProperties: false
                properties:
                  backups:
                    type: array
                    items:
                      type: object
                      required: [id, version, created_at]
                      additionalProperties: false
                      properties:
                        id: {type: integer}
                        version: {type: integer}
                        created_at: {type: string, format: date-time}
        default: {$ref: "#/components/responses/Error"}
  /v1/backups/verify:
    post:
      operationId: verifyBackups
      summary: Check every object of the backups at a location.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [uri]
              additionalProperties: false
              properties:
                uri: {type: string}
      responses:
        "200": {$ref: "#/components/responses/Progress"}
        default: {$ref: "#/components/responses/Error"}
  /v1/backups/prune:
    post:
      operationId: pruneBackups
      summary: Delete the backups that are older than keep_ms, except the newest.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [uri, keep_ms]
              additionalProperties: false
              properties:
                uri: {type: string}
                keep_ms: {type: integer, minimum: 0}
                max_backup_id:
                  type: integer
                  minimum: 0
                  description: The highest id that the client has listed. That backup and all later ones stay, even if the request is delayed.
      responses:
        "200": {$ref: "#/components/responses/Progress"}
        default: {$ref: "#/components/responses/Error"}
  /v1/backups/schedule:
    get:
      operationId: getBackupSchedule
      summary: Get the backup schedule.
      responses:
        "200": {$ref: "#/components/responses/BackupSchedule"}
        default: {$ref: "#/components/responses/Error"}
    put:
      operationId: setBackupSchedule
      summary: Replace the backup schedule.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [uri, interval_ms, keep_ms]
              additionalProperties: false
              properties:
                uri: {type: string}
                interval_ms: {type: integer, minimum: 0}
                keep_ms: {type: integer, minimum: 0}
      responses:
        "200": {$ref: "#/components/responses/BackupSchedule"}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: deleteBackupSchedule
      summary: Stop the scheduled backups. Existing ones stay.
      responses:
        "204": {description: There is no schedule.}
        default: {$ref: "#/components/responses/Error"}
  /v1/gc:
    post:
      operationId: previewCleanup
      summary: Report what cleanup would delete now. Cleanup itself runs continuously.
      responses:
        "200": {$ref: "#/components/responses/Progress"}
        default: {$ref: "#/components/responses/Error"}
  /v1/cache/clear:
    post:
      operationId: clearCaches
      summary: Evict all table data from the memory and disk caches of the node that receives the request.
      responses:
        "204": {description: The data is evicted.}
        default: {$ref: "#/components/responses/Error"}
  /v1/status:
    get:
      operationId: getStatus
      summary: Report the state of the warehouse.
      responses:
        "200":
          description: The state.
          content:
            application/json:
              schema:
                type: object
                required: [version, oldest_version, sequencer, open_intent_count, node]
                additionalProperties: false
                properties:
                  version: {type: integer}
                  oldest_version: {type: integer}
                  sequencer: {type: [string, "null"]}
                  open_intent_count: {type: integer}
                  node: {type: string}
        default: {$ref: "#/components/responses/Error"}
  /v1/nodes:
    get:
      operationId: listNodes
      summary: List the members of the cluster.
      responses:
        "200":
          description: The members that this node knows.
          content:
            application/json:
              schema:
                type: object
                required: [nodes]
                additionalProperties: false
                properties:
                  nodes:
                    type: array
                    items:
                      type: object
                      additionalProperties: false
                      properties:
                        name: {type: string}
                        url: {type: string}
                        duties: {type: array, items: {enum: [query, ingest, sequencer, maintenance]}}
        default: {$ref: "#/components/responses/Error"}
  /health:
    get:
      operationId: getHealth
      summary: Liveness.
      security: []
      responses:
        "200": {$ref: "#/components/responses/Probe"}
  /ready:
    get:
      operationId: getReadiness
      summary: Whether the node reaches the catalog, has joined the cluster, and is neither warming up nor draining.
      parameters:
        - {name: allow_standby, in: query, description: Also succeed while the node warms up., schema: {type: boolean}}
      security: []
      responses:
        "200": {$ref: "#/components/responses/Probe"}
        default: {$ref: "#/components/responses/Error"}
  /metrics:
    get:
      operationId: getMetrics
      summary: Prometheus metrics.
      responses:
        "200": {description: The text format., content: {text/plain: {}}}
        default: {$ref: "#/components/responses/Error"}
  /ui:
    get:
      operationId: getConsole
      summary: Get the web console.
      security: []
      responses:
        "200":
          description: A static file.
          content: {text/html: {}}
        default: {$ref: "#/components/responses/Error"}
  /ui/:
    get:
      operationId: getConsoleWithSlash
      summary: The same as /ui.
      security: []
      responses:
        "200":
          description: A static file.
          content: {text/html: {}}
        default: {$ref: "#/components/responses/Error"}
  /ui/{file}:
    get:
      operationId: getConsoleFile
      summary: Get a file of the web console.
      security: []
      parameters: [{name: file, in: path, required: true, schema: {type: string}}]
      responses:
        "200":
          description: A static file.
          content: {text/html: {}, text/css: {}, text/javascript: {}, image/svg+xml: {}}
        default: {$ref: "#/components/responses/Error"}
  /openapi.yaml:
    get:
      operationId: getOpenApi
      summary: This document.
      security: []
      responses:
        "200": {description: OpenAPI 3.1., content: {application/yaml: {}}}
components:
  securitySchemes:
    token: {type: http, scheme: bearer}
  parameters:
    IdempotencyKey:
      name: Idempotency-Key
      description: Identifies a commit among those of the token's principal.
      in: header
      required: true
      schema: {type: string, minLength: 1, maxLength: 512}
  requestBodies:
    Selector:
      content:
        application/json: {schema: {$ref: "#/components/schemas/Selector"}}
  responses:
    BackupSchedule:
      description: The schedule, or an empty object if there is none.
      content:
        application/json:
          schema:
            type: object
            additionalProperties: false
            properties:
              uri: {type: string}
              interval_ms: {type: integer}
              keep_ms: {type: integer}
    Retention:
      description: The retention period. While it is null, no version expires.
      content:
        application/json:
          schema:
            type: object
            required: [period_ms]
            additionalProperties: false
            properties:
              period_ms: {type: [integer, "null"]}
    Error:
      description: A failure. Retryable ones carry `Retry-After`.
      content:
        application/json:
          schema:
            type: object
            required: [error]
            additionalProperties: false
            properties:
              error: {$ref: "#/components/schemas/Error"}
    State:
      description: The state of an idempotency key or of an attempt.
      content:
        application/json: {schema: {$ref: "#/components/schemas/State"}}
    Pin:
      description: The pin.
      content:
        application/json:
          schema:
            type: object
            required: [pin, version]
            additionalProperties: false
            properties:
              pin: {type: string}
              version: {type: integer}
    Probe:
      description: The probe passed.
      content:
        application/json:
          schema:
            type: object
            required: [status]
            properties:
              status: {const: ok}
    Progress:
      description: >
        One JSON object per line. Each has one field: any number of `progress`, then `result` or
        `error`.
      content:
        application/x-ndjson: {}
  schemas:
    Selector:
      type: object
      description: At most one field. Without any, the latest version.
      properties:
        min_version: {type: integer}
        version: {type: integer}
        pin: {type: string}
        tag: {type: string}
        timestamp: {type: string, format: date-time}
    Statement:
      type: object
      properties:
        sql: {type: string}
        parameters:
          type: array
          description: >-
            The values of $1, $2 and so on. An object has a `type` (DECIMAL, FLOAT, DOUBLE, DATE,
            TIMESTAMP, TIMESTAMPTZ, UUID or BLOB) and its `value` as a string.
    QueryRequest:
      description: Either `statements`, or the fields of one statement.
      allOf:
        - $ref: "#/components/schemas/Selector"
        - $ref: "#/components/schemas/Statement"
      properties:
        statements: {type: array, items: {$ref: "#/components/schemas/Statement"}}
        dataset: {type: string, description: Resolves unqualified table names.}
        branch: {type: string, description: Reads this branch as the selected version has it.}
        timeout_ms: {type: integer, description: For each statement.}
        max_staleness_ms: {type: integer, description: "How old a version to accept if the latest cannot be confirmed. The default is the token's, which a tenant can only lower."}
        pending:
          $ref: "#/components/schemas/CommitRequest"
          description: Uncommitted operations that the statements see on top of `base_version`.
    QueryResponse:
      type: object
      required: [version, results]
      additionalProperties: false
      properties:
        version: {type: integer}
        node: {type: string, description: The node that executed the statements.}
        staleness_ms: {type: integer, description: "Only if the latest version could not be confirmed: the age of the last confirmation."}
        timing_ms:
          type: object
          additionalProperties: false
          properties:
            snapshot: {type: number}
            total: {type: number}
        results:
          type: array
          items:
            type: object
            required: [columns, rows, stats]
            additionalProperties: false
            properties:
              columns:
                type: array
                items:
                  type: object
                  additionalProperties: false
                  properties:
                    name: {type: string}
                    type: {type: string}
              rows: {type: array, items: {type: array}}
              stats:
                type: object
                additionalProperties: false
                properties:
                  executor: {type: string, enum: [java, duckdb]}
                  fallback_reason: {type: string}
                  file_count: {type: integer}
                  pruned_file_count: {type: integer}
                  cache_hit_count: {type: integer}
                  cache_miss_count: {type: integer}
                  fetched_bytes: {type: integer}
                  node_count: {type: integer}
                  timing_ms:
                    type: object
                    additionalProperties: false
                    properties:
                      parse: {type: number}
                      plan: {type: number}
                      fetch: {type: number}
                      queue: {type: number}
                      execute: {type: number}
    CommitRequest:
      type: object
      required: [operations]
      additionalProperties: false
      properties:
        base_version: {oneOf: [{type: integer}, {const: latest}]}
        message: {type: string}
        branch: {type: string, description: Commits to this branch.}
        attempt: {type: string, description: The attempt under which `files` were uploaded.}
        compare: {const: operations, description: A retry must repeat only `operations`.}
        content_digest: {type: string, description: A hash of the writes. A retry must repeat only this field.}
        operations: {type: array, items: {$ref: "#/components/schemas/Operation"}}
        reads:
          type: array
          items:
            type: object
            required: [table]
            additionalProperties: false
            properties:
              table: {type: string}
              where: {type: string, description: "Without it, the whole table."}
    Operation:
      type: object
      required: [op]
      allOf:
        - $ref: "#/components/schemas/Selector"
        - $ref: "#/components/schemas/Statement"
      properties:
        op: {enum: [append, upsert, overwrite, delete, sql, import, restore, advance, delete_position, check_schema]}
        schema_id: {type: integer}
        dataset: {type: string}
        stream: {type: string}
        expected: {type: [integer, "null"], description: The stream's current position. Without it the stream must be new.}
        next: {type: integer, minimum: 0}
        table: {type: string}
        where: {type: string}
        rows: {type: array, items: {type: object}}
        part: {type: string, description: The multipart part that replaces `rows`.}
        options: {type: object, additionalProperties: {type: string}}
        ttl: {enum: [keep, drop], description: A restore of a table that has or had a TTL needs it.}
        uris: {type: array, items: {type: string}}
        table_id: {type: integer}
        files: {type: array, items: {type: string, contentEncoding: base64}}
        key_hashes: {type: array, items: {type: string, contentEncoding: base64}}
    State:
      type: object
      required: [state]
      additionalProperties: false
      properties:
        state: {enum: [committed, refused, pending, absent, open, discarded]}
        version: {type: integer}
        error: {$ref: "#/components/schemas/Error"}
        attempt: {type: string}
        staging_prefix: {type: string}
        renew_interval_ms: {type: integer}
        store:
          type: object
          additionalProperties: false
          properties:
            location: {type: string}
            endpoints: {type: array, items: {type: string}}
            region: {type: string}
            kms_key_id: {type: [string, "null"]}
    Branch:
      type: object
      additionalProperties: false
      properties:
        name: {type: string}
        base_version: {type: integer}
        created_at: {type: string, format: date-time}
        age_seconds: {type: integer}
        expires_at: {type: string, format: date-time}
        commit_count: {type: integer}
        new_row_count: {type: integer, description: "Rows that were added since the base and match its conditions. Only KEEP NEW ROWS accepts them."}
        conflict: {type: [string, "null"], description: Why even KEEP NEW ROWS would be refused now.}
        tables:
          type: array
          items:
            type: object
            additionalProperties: false
            properties:
              table: {type: string}
              written_row_count: {type: integer}
              delete_count: {type: integer, description: Conditions and files of deleted rows.}
              changes_definition: {type: boolean}
    Tag:
      type: object
      required: [tag, version]
      additionalProperties: false
      properties:
        tag: {type: string}
        version: {type: integer}
    Issuer:
      type: object
      required: [public_keys, read]
      additionalProperties: false
      properties:
        name: {type: string, description: "The claim `iss` of its JWTs."}
        public_keys: {type: array, minItems: 1, maxItems: 4, items: {type: string}, description: EC P-256 or RSA keys in PEM.}
        audience: {type: string, default: lockstep}
        read: {type: array, minItems: 1, items: {type: string}, description: "Datasets, or `*`."}
        max_lifetime_ms: {type: integer, default: 3600000}
        max_staleness_ms: {type: integer, default: 0}
        disabled: {type: boolean, readOnly: true, description: True for an issuer from a backup until it is enabled.}
    Quota:
      type: object
      description: Limits on each node that executes the subject's queries. Null is no limit.
      additionalProperties: false
      properties:
        subject: {type: string, readOnly: true}
        cores: {type: [number, "null"], description: The mean CPU use over 5 s.}
        concurrent_statements: {type: [integer, "null"]}
    Token:
      type: object
      required: [name]
      additionalProperties: false
      properties:
        id: {type: string, readOnly: true}
        name: {type: string}
        admin: {type: boolean}
        read: {type: array, items: {type: string}, description: "Datasets, or `*`. With claims, the default is the only dataset that has policies."}
        write: {type: array, items: {type: string}, description: "Datasets, or `*`."}
        import: {type: array, items: {type: string}, description: "The `s3://bucket/prefix/` locations from which it may import."}
        created_at: {type: string, format: date-time, readOnly: true}
        principal:
          type: string
          pattern: "^[A-Za-z0-9_.-]{1,64}$"
          description: The owner of the token's idempotency keys. Tokens without one share their keys.
        claims:
          type: object
          minProperties: 1
          additionalProperties: {type: string}
          description: Makes it a tenant's token, which can only query the rows that policies allow. `read` then defaults to `*`.
        expires_at: {type: string, format: date-time}
        max_staleness_ms: {type: integer, description: How old a version its queries accept if the latest cannot be confirmed.}
        disabled: {type: boolean, readOnly: true, description: True for a token from a backup until it is enabled.}
        token: {type: string, readOnly: true}
    Error:
      type: object
      required: [code, message, retryable]
      additionalProperties: false
      properties:
        code:
          enum:
            - INVALID_REQUEST
            - INVALID_SQL
            - INVALID_DATA
            - BASE_VERSION_REQUIRED
            - UNAUTHENTICATED
            - PERMISSION_DENIED
            - TABLE_NOT_FOUND
            - VERSION_NOT_FOUND
            - CONFLICT
            - VERSION_EXPIRED
            - ATTEMPT_DISCARDED
            - LIMIT_EXCEEDED
            - IDEMPOTENCY_KEY_REUSED
            - OVERLOADED
            - DATA_CORRUPTED
            - INTERNAL
            - UNAVAILABLE
            - OUTCOME_UNKNOWN
        message: {type: string}
        retryable: {type: boolean}
        outcome: {$ref: "#/components/schemas/State"}
