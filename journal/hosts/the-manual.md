# A manual that a newcomer can enter

Sorting each sentence by who needs it took the manual from 53,000 words to 25,000, half of that by moving rules to the formats.

## The problem

At `9b12d20c` the manual had about 53,000 words beside the formats. Each fix had added its condition to a page, so the pages restated the code, with its tuned numbers, and went stale with it.
The lab's page still said that devices ignore urgency. Figures of four versions stood on nine pages, and the project's own words were defined only in the developers' page.

## Options

| option | against it |
| --- | --- |
| Say the same in fewer words | Earlier passes had. It gave sentences that only their author could read |
| One long page for each reader | Comments in many headers cite pages by name, and nobody can look a topic up in it |
| Cut the exact rules | A second verifier could no longer be written from the pages |
| **Keep the pages, and sort each sentence by who needs it** | Chosen |

| a sentence that | went to |
| --- | --- |
| a reader acts on, or that gives a reason, a promise or a limit | the manual, rewritten |
| another program must reproduce, or that defines a file | a formats page, mostly as it was |
| gives an earlier version's figure | [the journal](../lab/figures-of-earlier-versions.md) |
| repeats a tuned wait or a test's list | nowhere: the code has it |

## Result

The manual has about 25,000 words. Only half of that fall is a cut, as the formats grew by about 13,000.

A script took every name and option in 0.4's pages, and looked for it in the new ones and in `--help`. It found that the first draft had lost two programs' names, two rows of `status`, and the commands for the checks that are run by hand.
