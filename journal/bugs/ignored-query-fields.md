# Some requests ignored their query

**Found by** an independent test of the operator API, run by a model.

**Symptom.** A request with the `?id` of another match succeeded.

**Cause.** Handlers without query parameters did not parse the query.

**Fix.** Every route of an existing match honours `?id`, and every route under `/v1` refuses an unknown field.

**Test.** `a_request_with_another_id_or_an_unknown_query_field_is_refused`.

**Cost.** A caller that sent a meaningless query field gets 400.
