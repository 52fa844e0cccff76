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

## The last reading

A model that had written none of the manual compared it with the commits since `1df5a969`, and with the program's commands, settings, metrics, alerts and limits. It followed the upgrade from
`e5fe6420`, each loss of disks in docs/recovery.md, a second directory and a full disk on a devnet, with a directory as the archive. Every procedure worked.

| Found by | What was wrong or missing |
|---|---|
| Following the procedures | A downgrade refuses the settings of the new release. A second directory keeps its last segment until a later one is full |
| Comparing with the commits | The leader as the archive's writer, in the manual and in a comment. Readiness while all three nodes derive their decision states. The wait of a restore for an upgrade |
| Comparing with the program | The rights of `replace_key` and `StreamCalls`; the state `expired`; eight new alerts and three fixes in the changelog; the help of `lace verify` and of two metrics |

Keeping the total under 40,000 by tightening a page for each added word had left sentences that only their author could decode, such as "It reads all verdicts" and "A node gives one verdict". Removing
repetition paid for their longer forms: the remedies for leaks stood in three tables, and fifteen rows of docs/privacy.md said that only siblings get a message.
