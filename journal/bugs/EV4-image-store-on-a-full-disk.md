# EV4: an upgraded agent did not start on a full disk

**Found by** an independent test of upgrades, run by a model.

**Symptom.** The agent exited with `cannot open the image store`, so its results were neither served nor expired.

**Cause.** A state directory of `2517e9da` has no `images/`, and the store required its creation.

**Fix.** The store opens as empty if the disk has no room for its directories, and each write creates them.

**Test.** The script of the find, on a tmpfs without free inodes. The suite has none.
