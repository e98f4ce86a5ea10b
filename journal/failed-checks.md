# Timeouts of sessions across failovers

## Problem

The counts of idle and stalled checks were volatile, so each new primary started at zero. A fault test killed a gateway and then
a host every few seconds, and the match kept the dead gateway. Dead and stalled players had the same defect. The primary that
finally ended the session could also invite the same gateway again, which cost 1.5 s.

## Options

Only the last was built.

| Option | Assessment |
|---|---|
| The backup measures the silence itself | A client probes its backup only every 2 s, and a new backup knows nothing |
| Log the time of the last packet | It needs an event for every healthy session, and would count freezes |
| Log the counts when they exceed 1, and when they return | A healthy session logs nothing, and a failed one logs an event a second |

## Choice

`Event::FailedChecks` carries both counts. A takeover starts a new check period once its announcement has left, so it repeats at
most one period, and a live client always has a whole period to answer. A match whose primaries each last less than one period
never completes a check.

The `player_id` in the claims of a gateway is its agent identifier. The replicated state therefore names the gateway that has
timed out, and any later primary tries it last.

## Shorter periods for a silent gateway

With a 2 s pause of the primary every 3 s, the audit still saw 8.2 s without a request, against its limit of 8 s, because each takeover repeated up to a second.
After its second failed check a gateway is now checked every 200 ms. The timeout is still 5 s, and a healthy session still logs nothing.
