# 248: `--cursor-file` replaced a device

- **Found by** a model that acted as a tester, on real processes.
- **How it showed.** As root, `lace list --cursor-file` turned a null device into a regular file.
- **Cause.** That output alone was written without `checkReplaceable`.
- **Fix.** The path is checked before the first call.
- **Test.** cli `TestCursorFileMustBeRegular`.
- **Failed attempts.** None.
- **Cost.** None.
