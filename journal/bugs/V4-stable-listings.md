# A listing returned renamed entries again, and `seekdir` skipped entries

- **Found by** an independent test of the file system, run by a model.
- **Symptom.** A loop that renamed each of 3 entries to `NAME.done` processed one of them 51 times. A spool that was consumed with `telldir` and `seekdir` lost half its files.
- **Cause.** A listing resumed after its last name in the live directory, and an offset was an index into the current entries.
- **Fix.** The directory gives each entry an offset when a listing starts, and never reuses one. A listing omits entries with later offsets. An entry that a rename
  replaces keeps its offset, and the offsets of removed entries stay valid up to a bound, beyond which `getdents` fails. A copy of the names in each open file
  was rejected, since its offsets would be wrong after a rewind and in another open file. Creation order was rejected, since the manual promises name order.
- **Tests.** `files::listings` in the behaviour tests of the kernel.
- **Cost.** A listed directory holds its names twice. It applies from machine version 3.
