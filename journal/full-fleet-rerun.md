# The full fleet after the fixes of its long gaps

## The questions

1. **On 40 hosts:** do the rules for late followers, the permits for hand-overs and the changes of roles keep hosts balanced on busy VMs, without longer gaps?
   The simulator has no shared cores, and local agents have no network between them.
2. **On 400 hosts:** does P5 hold now? The floods of [OL2](bugs/OL2-hand-overs-flood-one-host.md) and the gaps of [OL1](bugs/OL1-late-members.md) showed only at that size. And when does a restore of 60,000 records end?
