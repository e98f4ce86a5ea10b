# A test encoded a transfer message without its new field

**Found by** a run of all tests on `ff4c3b32`, in which `arbitrary_transfer_messages_leave_the_agent_working` failed.

**Cause.** The test encodes `IncomingTransfer` by itself, and lacked the new field `keeps_process`.

**Fix.** The test encodes that field.
