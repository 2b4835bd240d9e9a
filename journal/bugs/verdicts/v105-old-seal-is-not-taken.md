# V105: A bundle is not cut under a seal of version 0.3

Found by an independent tester of the operator's tools (a model).

Caused by a fix: the seal's manifest had to name the accusers that are set aside, which version 1 cannot. That is now asked only of version 2.

The tester's second archive stays as it was. Its seal doubts eight stamps that nothing bears out, and a bundle under it would repeat that. `audit --root` of the archive still passes.

Test: `tests/bugs/inquiry/old_seal_is_not_taken.py`.
