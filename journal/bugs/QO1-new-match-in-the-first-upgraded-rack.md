# QO1: a busy fleet started both members in the first upgraded rack

**Found by** an independent test of upgrades, run by a model. The failure of that rack then lost the matches.

**Cause.** The old class had lost its reserve and refused. Admission sees one class at a time, and took the upgraded rack for a fleet of one rack.

**Fix.** A class with one open rack admits no match while another class has several. The chosen host checks that too, since an old agent may have placed the match.
A fleet in which no class spans racks still admits matches, and so does a start that names a host.

**Test.** `a_class_in_one_rack_gets_no_match_while_another_class_spans_racks`.

**Cost.** Such starts are refused. A single rack with its own CPU class gets only matches that name its hosts.
