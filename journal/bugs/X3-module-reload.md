# Reloading a library in one step raised a false SIGSEGV

- **Found by** an independent test of the runtime, run by a model.
- **Symptom.** `dlopen`, `dlclose` and `dlopen` of libnettle or libgnutls without a sleep ended the match with signal 11.
- **Cause.** Unmapping a guarded page removed its guard, but left the page in the list of those that the step had opened. The new guard at the
  same address therefore counted as open, and its fetch fault went to the program.
- **Fix.** `remove_guards` also removes the range from that list.
- **Test.** `dynamic_loading` in the conformance tests, whose library has a guarded page.
- **Cost.** None. It applies from machine version 3.
