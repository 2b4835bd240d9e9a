# With no open port, no alarm could alert

Found by the model that wrote the seeded drill of alarms, which first read this command by mistake.

## How it showed

The manual offers `meshtime metrics` into a file for node_exporter, in place of `/metrics`. That file had no `meshtime_mine_*`, so the packaged rules for alarms and findings stayed silent for ever.

## Cause

Only the web server added them.

## Fix

The command adds them on a gateway.

## Test

`fleet/metrics_file_has_no_alarms.py`.

## Cost

On a gateway the command takes as long as `mine`.
