# X5: a constant table in cgo assembly is patched

**Found by** an independent test of the runtime, run by a model. 17 of 20,000 bytes of a table in `.text` read as `f4` instead of `0f`.

**Cause.** The scanner trusted its decoder in all of any file from the Go linker, since Go has no data among its functions. The objects that cgo links may have.

**Fix.** From the third machine version it trusts the decoder only within a function that Go's own table (`pclntab`) describes with a stack table. Any other match gets a guard,
which changes no byte. Distrusting every program with cgo was rejected: the standard `net` package makes most Go servers such programs.

**Test.** `a_table_that_cgo_links_among_go_functions_is_not_patched`.

**Cost.** A Go program whose table has no section of its own (position-independent and externally linked), or is older than Go 1.18, uses guards for the `rdtsc` of its runtime too.
