# The size of the manual

## Problem

The manual had grown from 44,000 to 53,000 words, against a goal of 40,000 with the new features. An operator had to find an action in three tables on two pages, between
paragraphs that transcribed the code's conditions. Counts are those of `wc -w` for the README and the pages, which includes the bars of tables.

## Options

| Option | Words | Result |
|---|---|---|
| Shorten the sentences | | Rejected by reading. Earlier passes had already made them denser than is good for a reader |
| Delete the mechanisms, which the code has | About 3,500 | Rejected. Many are the only statement of a reason or a limit |
| **Move what only contributors need to `docs/development`** | About 13,000 | Taken |
| **State each limit once**, and merge the tables of symptoms | About 1,000 | Taken |
| **Move figures of earlier releases to the journal** | About 1,100 | Taken |

The pages for users, operators and auditors are now under 40,000 words. **With the contributors' pages the whole is still over 53,000**, so the goal is met only if those do not count.

## What went wrong

A second reader found that the first version of the start-up diagram and some symptoms did not match the code, and that one limit on backups had been lost. `TestEveryLinkOfTheManualResolves` now guards the links, but nothing guards the facts.
