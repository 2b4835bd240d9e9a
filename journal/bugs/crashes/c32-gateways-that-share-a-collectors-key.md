# C32: Gateways that share a collectors key

Found by an independent tester of the operator's tools (a model).

## How it showed

All 2,752 stamps of a full device were archived. It erased none, and issued 0 of 9,504 more. A key for each gateway, or a cable, cured it.

## Cause

A collector's statement is known only by its signer, so the second gateway's, which lists nothing, replaces the first's.

## Fix

A collector's word is known by its signer and by the gateway that gave it. It also stops counting when that gateway does.

## Test

`tests/bugs/records/gateways_share_a_collectors_key.py`
