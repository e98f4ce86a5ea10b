# BR5: an old agent erases `crash` from an end record

**Found by** an independent test of a rolling upgrade from `2517e9da`, run by a model.

**Symptom.** An old host took a copy of a crashed match, and added a holder when it was drained. `match show` then had no crash.

**Cause.** That release rewrites the record without the fields that it does not know, among them the mark on unverified files.

**Fix.** Each upgraded holder has the record on its disk, and writes the missing fields back at its next run. The restart of the old host causes that run if the match needs its copy.

**Rejected.** No copies on old hosts: results would stay in one rack while only one is upgraded. A new record format: old agents could no longer list or serve the match.

**Remains.** The fields are absent until that run, and for good if no upgraded holder is left.

**Test.** `restores_what_an_old_agent_drops_and_keeps_what_it_adds`.
