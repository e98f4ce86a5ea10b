# TM7: six rare calls gave another answer than Linux

**Found by** an independent test of the runtime, run by a model. The fixes apply from the third machine version.

| Difference | Cause | Fix |
|---|---|---|
| A changed private page followed its file again once the file had equalled it | A page counted as unchanged while it equalled the file | A page that has differed stays detached |
| A store beyond the end of a file became its content when it grew | The last page was not cleared | Growth clears the gained bytes |
| `MADV_POPULATE_READ` beyond the end succeeded | It was taken for a hint | It gives `EFAULT`, or `EINVAL` for the wrong protection |
| A peek at a Unix stream waited for `SO_RCVLOWAT` | It shared the rule of TCP | It returns what is queued |
| `recvmmsg` ignored the threshold | No message could wait | A message can block part-way. With a timeout and several messages the call gives `EINVAL`, and is reported |
| `poll` reported input below a threshold above 32 KiB | A cap that kept senders from blocking | A local sender's buffer grows. For a player or backend the cap is half of its window, as on Linux |

**Tests.** `file_views` and `receive_threshold`, which also run natively. **Cost.** None.
