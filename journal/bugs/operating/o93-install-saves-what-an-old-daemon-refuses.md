# O93: `install` saves a roster that the running daemon cannot read

Found by an independent tester of the operator's tools (a model).

## How it showed

This release's `roster install`, beside a daemon of 0.2, exited 1, but had already saved a roster that 0.2 cannot read.

## Cause

It saved the file first, and then offered it to the daemon.

## Fix

A daemon of an earlier release is offered the updates first. One of this release is still offered them last, so that the file is saved even if it does not answer.
The question that tells the releases apart failed beside 0.2, which refuses it in the first version of the protocol. By the code, that stopped `revoke` and keyed batches there too. Such a reply now counts as an earlier release's.
If no daemon runs, nothing shows which release will start.

## Test

`tests/bugs/host/install_beside_an_old_daemon.py`

## Cost

One more request, and 5 s more beside a daemon that is paused.
