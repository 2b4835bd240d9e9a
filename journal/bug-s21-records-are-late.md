# S21: Records are late

Found by a reviewer of the records (a model).

## How it showed

On `gateways.toml`, 14% of stamps took over 120 s to reach an archive. On the sleeping radio at full load 28% did.

## Cause

Not found. A gateway's last hops carry all its records, and senders that are told of queues rest for long.

## Fix

Open: no fix has been tried, and the whole mine has not been run again. The far copies of R5 take more of that air.

## Test

`tests/bugs/records/records_are_prompt.toml`
