# 429: the packaged manual had broken links, and lacked the known issues

- **Found by** a model that acted as a tester, by reading.
- **How it showed.** In the .deb, 17 link targets of the manual and the changelog did not exist. One was the README, which lists
  the known issues.
- **Cause.** The package copied `docs/` and the changelog unchanged into one directory, while their links assume the source tree.
- **Fix.** `packaging/write-manual` adds the README, adapts the links among these pages, and turns each link to another source
  file into its path.
- **Test.** `.ci/check-installation` follows every relative link in the package.
- **Failed attempts.** None.
- **Cost.** None.
