# TM6: a mapping showed the bytes of a deleted file

- **Found by** an independent test of the virtual kernel, run by a model.
- **Symptom.** In one step, a program unmapped a deleted file of at least 256 KiB, then opened and mapped a declared file. The mapping showed the deleted file.
- **Cause.** The fix of V9 identifies retained pages by node id, and the next lookup reuses the id of a freed node.
- **Fix.** `free_unused_node`, the only function that frees a node, forgets its retained view.
- **Test.** `a_mapping_never_shows_the_retained_pages_of_a_deleted_file`.
- **Cost.** None.
