# Some requests ignored their query

**Found by** an independent test of the operator API, run by a model.

**Symptom.** A request with the `?id` of another match succeeded.

**Cause.** Handlers without query parameters did not parse the query.

**Fix.** Every route of an existing match honours `?id`, and every route under `/v1` refuses an unknown field.

**Test.** `a_request_with_another_id_or_an_unknown_query_field_is_refused`.

**Cost.** A caller that sent a meaningless query field gets 400.

## WO7: and some ignored their body

A later test of the operator's tools, run by a model, put the id of an earlier match into the body of a `DELETE`, which then removed the later one.
Every request that changes something and has no body now refuses any field in one. The test is `a_command_without_a_body_rejects_any_field_in_one`.
