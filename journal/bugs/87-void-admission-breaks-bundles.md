# After a void admission, every export fails verification

**Found by.** A model acting as tester.

**How it showed.** An admission lost its effect while a quota for that member kept it. Every later bundle failed with `unknown
member`.

**Cause.** A node kept an amendment about an unknown member in effect and exported it, but the verifiers refused it.

**Fix.** Both verifiers follow the node's rule: such an amendment is valid and changes nothing. Only `submit` refuses it.

**Test.** roster `TestExportVerifiesWithAnAmendmentAboutAVoidAdmission`, and the vectors about an unknown member.

**Failed attempts.** None.

**Cost.** Two released vectors, `quota of an unknown member` and `revocation of an unknown member`, became valid. Their bytes are
unchanged.
