# Holders forgot that a stamp was exposed again

Found by an independent tester of the core (a model).

**How it showed.** Both holders were killed seconds after they had acknowledged the news. The issuer was lost a minute later. The stamp stayed within one fall, and nobody reported it.

**Cause.** A holder answers before it has saved the news, and the issuer told each only once.

**Fix.** The issuer notes which start of a holder it has told, and tells each new one. Saving before the answer was the other choice, but would not cover a holder that comes back on an old disk.

**Test.** `tests/bugs/records/holder_forgets_a_relapse.py`
