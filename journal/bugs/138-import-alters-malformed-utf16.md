# 138: `lace import` altered a payload of a malformed UTF-16 file

- **Found by** a model that acted as a tester, on real processes.
- **How it showed.** A payload with half of a surrogate pair was stored with U+FFFD in its place, and the command exited with 0.
- **Cause.** The UTF-16 decoder substitutes, and has no strict mode.
- **Fix.** Every text file passes a validator before the decoder. The import names the line, and drops a line that a read error
  has cut.
- **Test.** importer `TestMalformedUTF16IsRefusedWithItsLine`.
- **Failed attempts.** None.
- **Cost.** One more copy of each text file's bytes.
