# `mremap` grew a private file mapping with zeros

- **Found by** independent tests of files and of the runtime, run by a model.
- **Symptom.** The new part of the mapping read as zeros, where Linux shows the file.
- **Cause.** A private mapping of a written file was anonymous memory with no record of its file.
- **Fix.** The kernel records every file mapping as a view, and `mremap` maps the following bytes of the same file.
- **Test.** `a_private_mapping_shows_its_file_after_mremap_and_madvise`.
- **Cost.** A table entry for each file mapping. It applies from machine version 3.
