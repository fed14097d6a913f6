openapi: 3.1.0
info:
  title: fedpace device API
  version: "1"
  description: The semantics are in protocol.md. HEAD works wherever GET does.
security:
  - token: []
paths:
  /ready:
    get:
      operationId: getReadiness
      summary: Whether this node can answer devices.
      security: []
      responses:
        "200":
          description: The node can serve devices.
          content:
            application/json:
              schema: {type: object, required: [status], properties: {status: {const: ok}}}
        "503": {$ref: "#/components/responses/Refusal"}
  /v1/models/{model_name}/schema:
    parameters:
      - $ref: "#/components/parameters/ModelName"
    get:
      operationId: getSchema
      summary: The tensors, in the order of the flat vector.
      responses:
        "200":
          description: The schema. It never changes.
          headers:
            Fedpace-Schema-Signature: {required: true, schema: {type: string, pattern: "^[0-9a-f]{128}$"}}
          content:
            application/json:
              schema: {$ref: "#/components/schemas/ModelSchema"}
        4XX: {$ref: "#/components/responses/Refusal"}
        "503": {$ref: "#/components/responses/Refusal"}
  /v1/models/{model_name}/check-in/{device_id}:
    parameters:
      - $ref: "#/components/parameters/ModelName"
      - $ref: "#/components/parameters/DeviceId"
    get:
      operationId: checkIn
      summary: The current versions, and whether to train.
      parameters:
        - {name: Fedpace-Failure, in: header, schema: {type: string, pattern: "^[a-z0-9_]{1,32}$"}}
        - {name: Fedpace-Further-Failures, in: header, schema: {type: string}, example: "no_data,storage"}
        - {name: Fedpace-Failed-Version, in: header, schema: {$ref: "#/components/schemas/Version"}}
        - {name: Fedpace-Features, in: header, schema: {type: string}, example: "validation, compact"}
        - {name: Fedpace-Cohort, in: header, schema: {type: string, pattern: "^[A-Za-z0-9._-]{1,32}$"}}
        - &schema_digest
          name: Fedpace-Schema-Digest
          in: header
          description: Of the device's own tensor layout. Another than the model's is refused.
          schema: {$ref: "#/components/schemas/Digest"}
        - {name: Fedpace-Position, in: header, schema: {type: string, maxLength: 63}}
        - {name: Fedpace-Highest-Version, in: header, schema: {type: integer, minimum: 0}}
        - {name: Fedpace-Installed-Version, in: header, schema: {type: integer, minimum: 0}}
        - {name: Fedpace-Job-In-Progress, in: header, schema: {type: integer, enum: [1]}}
      responses:
        "200":
          description: No version is lower than in any earlier answer.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/CheckIn"}
        4XX: {$ref: "#/components/responses/Refusal"}
        "503": {$ref: "#/components/responses/Refusal"}
  /v1/models/{model_name}/versions/{version}/{kind}:
    parameters:
      - $ref: "#/components/parameters/ModelName"
      - {name: version, in: path, required: true, schema: {$ref: "#/components/schemas/Version"}}
      - {name: kind, in: path, required: true, schema: {enum: [training, inference]}}
    get:
      operationId: downloadWeights
      summary: An immutable version, as little-endian float32.
      parameters: &download_parameters
        - {name: Range, in: header, schema: {type: string}, example: bytes=0-2047}
        - {name: If-Range, in: header, schema: {type: string}}
        - {name: If-None-Match, in: header, schema: {type: string}}
        - {name: If-Match, in: header, schema: {type: string}}
      responses: &download_responses
        "200":
          description: All bytes.
          headers:
            ETag: {$ref: "#/components/headers/ETag"}
          content:
            application/octet-stream: {}
        "206":
          description: The requested range.
          headers:
            ETag: {$ref: "#/components/headers/ETag"}
            Content-Range:
              required: true
              schema: {type: string, pattern: "^bytes [0-9]+-[0-9]+/[0-9]+$"}
          content:
            application/octet-stream: {}
        "304":
          description: If-None-Match has the ETag.
          headers:
            ETag: {$ref: "#/components/headers/ETag"}
        4XX: {$ref: "#/components/responses/Refusal"}
        "503": {$ref: "#/components/responses/Refusal"}
  /v1/models/{model_name}/weights/{version}/{digest}:
    parameters:
      - $ref: "#/components/parameters/ModelName"
      - {name: version, in: path, required: true, schema: {$ref: "#/components/schemas/Version"}}
      - {name: digest, in: path, required: true, schema: {$ref: "#/components/schemas/Digest"}}
    get:
      operationId: downloadWeightsByDigest
      summary: The version's training or inference weights with this digest, float32 or compact.
      parameters: *download_parameters
      responses: *download_responses
  /v1/models/{model_name}/authorization:
    parameters:
      - $ref: "#/components/parameters/ModelName"
    get:
      operationId: checkAuthorization
      summary: Whether the token may download weights, for a caching proxy.
      parameters:
        - name: version
          in: query
          description: The request is refused if this version was pruned or erased.
          schema: {type: integer, minimum: 0}
      responses:
        "200":
          description: The token is valid.
          content:
            application/json:
              schema: {type: object, required: [status], properties: {status: {const: ok}}}
        4XX: {$ref: "#/components/responses/Refusal"}
        "503": {$ref: "#/components/responses/Refusal"}
  /v1/models/{model_name}/updates/{base_version}/{device_id}:
    parameters:
      - $ref: "#/components/parameters/ModelName"
      - {name: base_version, in: path, required: true, schema: {$ref: "#/components/schemas/Version"}}
      - $ref: "#/components/parameters/DeviceId"
    put:
      operationId: uploadUpdate
      summary: Upload the trained minus the base weights. Idempotent.
      parameters:
        - name: Fedpace-Digest
          in: header
          required: true
          description: Of the whole encoded payload, also with Content-Range.
          schema: {$ref: "#/components/schemas/Digest"}
        - name: Fedpace-Base-Digest
          in: header
          required: true
          description: Of the base version's training weights.
          schema: {$ref: "#/components/schemas/Digest"}
        - name: Fedpace-Sample-Count
          in: header
          required: true
          schema: {type: integer, minimum: 1, maximum: 4294967295}
        - *schema_digest
        - name: Fedpace-Training-Loss
          in: header
          description: The base version's loss on the device's data, before training.
          schema: {type: number}
        - name: Fedpace-Encoding
          in: header
          schema: {$ref: "#/components/schemas/Encoding"}
        - name: Fedpace-Nan-Marker
          in: header
          description: With 1, the integers -128 in int8 and -32768 in int16 stand for NaN.
          schema: {type: integer, enum: [0, 1], default: 0}
        - {name: Fedpace-Position, in: header, schema: {type: string, maxLength: 63}}
        - name: Fedpace-Work-Fraction
          in: header
          description: The part of its usual job that the device did.
          schema: {type: number, exclusiveMinimum: 0, maximum: 1, default: 1}
        - name: Fedpace-Downloaded-Bytes
          in: header
          description: Weights received since the device's last acknowledged upload.
          schema: {type: integer, minimum: 0, maximum: 1099511627776}
        - name: Content-Range
          in: header
          description: One part of the payload. With * and no body, asks for the offset.
          schema: {type: string, pattern: "^bytes ([0-9]+-[0-9]+|\\*)/[0-9]+$"}
      requestBody:
        content:
          application/octet-stream: {}
      responses:
        "200": {$ref: "#/components/responses/Receipt"}
        "202":
          description: Not an acknowledgement. Continue from offset.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/UploadProgress"}
        4XX: {$ref: "#/components/responses/Refusal"}
        "503": {$ref: "#/components/responses/Refusal"}
    get:
      operationId: getReceipt
      summary: The outcome of an acknowledged update.
      responses:
        "200": {$ref: "#/components/responses/Receipt"}
        4XX: {$ref: "#/components/responses/Refusal"}
        "503": {$ref: "#/components/responses/Refusal"}
  /v1/models/{model_name}/validations/{validation_trial}/{device_id}:
    parameters:
      - $ref: "#/components/parameters/ModelName"
      - {name: validation_trial, in: path, required: true, schema: {type: integer, minimum: 0}}
      - $ref: "#/components/parameters/DeviceId"
    put:
      operationId: reportValidation
      summary: The losses of the served and the candidate weights on the same rows. No body.
      parameters:
        - {name: Fedpace-Served-Loss, in: header, required: true, schema: {type: string}, example: "0.25"}
        - {name: Fedpace-Candidate-Loss, in: header, required: true, schema: {type: string}, example: nan}
        - {name: Fedpace-Sample-Count, in: header, required: true, schema: {type: integer, minimum: 1}}
        - {name: Fedpace-Served-Normal-Scores, in: header, schema: {type: string}, example: "780288-780300:15,784384:1"}
        - {name: Fedpace-Served-Anomaly-Scores, in: header, schema: {type: string}, example: "786432:3"}
        - {name: Fedpace-Served-Counters, in: header, schema: {type: string}, example: "missed=1"}
        - {name: Fedpace-Candidate-Normal-Scores, in: header, schema: {type: string}, example: "780288-780300:15,784384:1"}
        - {name: Fedpace-Candidate-Anomaly-Scores, in: header, schema: {type: string}, example: "786432:3"}
        - {name: Fedpace-Candidate-Counters, in: header, schema: {type: string}, example: "missed=1"}
      responses:
        "200":
          description: The device continues with either status.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/ValidationReceipt"}
        4XX: {$ref: "#/components/responses/Refusal"}
        "503": {$ref: "#/components/responses/Refusal"}
components:
  securitySchemes:
    token: {type: http, scheme: bearer, description: A device or gateway token.}
  parameters:
    ModelName: {name: model_name, in: path, required: true, schema: {type: string}}
    DeviceId:
      name: device_id
      in: path
      required: true
      description: At most 128 bytes of printable UTF-8, without surrounding space; not "." or "..".
      schema: {type: string, minLength: 1, maxLength: 128}
  headers:
    ETag:
      required: true
      description: The quoted SHA-256 of all bytes.
      schema: {type: string, pattern: "^\"[0-9a-f]{64}\"$"}
  responses:
    Receipt:
      description: The update is durable.
      content:
        application/json:
          schema: {$ref: "#/components/schemas/Receipt"}
    Refusal:
      description: Not an acknowledgement. After 408, 429 or 503, repeat the request.
      headers:
        Retry-After:
          description: Seconds; sent with 408, 429 and 503.
          schema: {type: string, pattern: "^[0-9]+$"}
      content:
        application/json:
          schema: {$ref: "#/components/schemas/Refusal"}
  schemas:
    Version: {type: integer, format: int64, minimum: 0}
    Digest: {type: string, pattern: "^[0-9a-f]{64}$", description: SHA-256.}
    Encoding: {enum: [float32, float16, int8, int16, mixed_float16, mixed_int8, mixed_int16]}
    NextAction: {enum: [check_in, retry, fix_request]}
    Reason:
      enum: [payload_unavailable, step_failed, rolled_back, too_stale, superseded, conflict,
        schema_mismatch,
        invalid_request, wrong_length, digest_mismatch, non_finite, norm_too_large, zero_samples,
        unknown_base, invalid_range, precondition_failed, headers_too_large, body_too_large,
        not_found, unknown_path,
        method_not_allowed, pruned, unauthenticated, forbidden, body_timeout, rate_limited,
        overloaded, unavailable, disk_full, paused]
    ModelSchema:
      type: object
      required: [tensors]
      properties:
        tensors: {type: array, items: {$ref: "#/components/schemas/TensorSpec"}}
    TensorSpec:
      type: object
      required: [name, shape, role, dtype]
      properties:
        name: {type: string}
        shape: {type: array, items: {type: integer, minimum: 1}}
        role: {enum: [parameter, statistic, variance, constant]}
        dtype: {type: string, description: In model files. It does not affect transfers.}
    CheckIn:
      type: object
      required: [action, retry_after_seconds, version, digest, length, inference_version,
        inference_digest]
      properties:
        action: {enum: [train, wait]}
        retry_after_seconds: {type: number, minimum: 0}
        version: {$ref: "#/components/schemas/Version"}
        digest: {$ref: "#/components/schemas/Digest"}
        length: {type: integer, minimum: 4}
        inference_version: {$ref: "#/components/schemas/Version"}
        inference_digest: {$ref: "#/components/schemas/Digest"}
        retry_interval_seconds: {type: number, minimum: 0}
        deadline_seconds: {type: number, exclusiveMinimum: 0}
        minimum_sample_count: {type: integer, minimum: 1}
        upload_encoding: {$ref: "#/components/schemas/Encoding"}
        compact_encoding: {$ref: "#/components/schemas/Encoding"}
        compact_digest: {$ref: "#/components/schemas/Digest"}
        compact_length: {type: integer, minimum: 2}
        inference_compact_encoding: {$ref: "#/components/schemas/Encoding"}
        inference_compact_digest: {$ref: "#/components/schemas/Digest"}
        inference_compact_length: {type: integer, minimum: 2}
        inference_interval_seconds: {type: number, minimum: 0}
        minimum_inference_version: {type: integer, minimum: 0}
        validation_trial: {type: integer, format: int64, minimum: 0}
        candidate_version: {$ref: "#/components/schemas/Version"}
        candidate_digest: {$ref: "#/components/schemas/Digest"}
        accepts_served_nan: {type: boolean, default: false}
        candidate_compact_encoding: {$ref: "#/components/schemas/Encoding"}
        candidate_compact_digest: {$ref: "#/components/schemas/Digest"}
        candidate_compact_length: {type: integer, minimum: 2}
        position: {type: string, maxLength: 63}
        configuration: {type: object, maxProperties: 8, additionalProperties: {type: number}}
        inference_threshold: {type: number}
        signature_r: {type: string, pattern: "^[0-9a-f]{64}$"}
        signature_s: {type: string, pattern: "^[0-9a-f]{64}$"}
    ValidationReceipt:
      type: object
      required: [status]
      properties:
        status: {enum: [recorded, ignored]}
    Receipt:
      type: object
      required: [status, base_version, digest, current_version, next_action]
      properties:
        status: {enum: [pending, applied, rejected]}
        base_version: {$ref: "#/components/schemas/Version"}
        digest: {$ref: "#/components/schemas/Digest"}
        current_version: {$ref: "#/components/schemas/Version"}
        next_action: {$ref: "#/components/schemas/NextAction"}
        version: {$ref: "#/components/schemas/Version"}
        staleness: {type: integer, minimum: 0}
        weight: {type: number}
        reason: {$ref: "#/components/schemas/Reason"}
        position: {type: string, maxLength: 63}
    UploadProgress:
      type: object
      required: [status, offset]
      properties:
        status: {const: incomplete}
        offset: {type: integer, minimum: 0}
    Refusal:
      type: object
      required: [status, reason, message, next_action]
      properties:
        status: {const: refused}
        reason: {$ref: "#/components/schemas/Reason"}
        message: {type: string}
        next_action: {$ref: "#/components/schemas/NextAction"}
        current_version: {$ref: "#/components/schemas/Version"}
        retry_after_seconds: {type: number, minimum: 0}
