# A filtered timeline forgot the events in doubt that it hid

Found by a tester of the pages (a model).

**How it showed.** With one device chosen, the warning that an event in doubt may have been earlier went away. A reading from `echo` ended in `\x0a`, and a tab ran into its number.

**Cause.** The summary of hidden rows counted only those with an order. Only UTF-8 was turned back from its escapes.

**Fix.** It names the hidden rows that are in doubt or have no time. Tabs and line breaks show as spaces. A row's box is now its narrowest range, where it was always hindsight's.

**Test.** `test_page.py`.
