# The text of a program reaches the terminal unescaped

**Found by** an independent test of the guards, run by a model, from reading `check`.

**Cause.** Findings, table cells and errors hold text that a program chooses: thread names, host names that it looked up, and the end of its output. A newline in one could forge
a line of the verdict, and an escape sequence could command the terminal.

**Fix.** One function escapes control characters in all three. `match logs` and `replay` still write the exact bytes, which is their job.

**Test.** `a_cell_cannot_add_a_line_or_command_the_terminal`. **Cost.** An error shows the colour codes of a program as text.
