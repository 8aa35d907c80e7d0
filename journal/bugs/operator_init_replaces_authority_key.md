# `credentials init` replaced the authority's key

- **Found by:** the model tester for the operator's tools.
- **How it showed:** With `ca.crt` moved away, `init` overwrote the only `ca.key`.
- **Cause:** Only `ca.crt` was tested.
- **Fix:** `init` fails if the directory has a key or a certificate but no `ca.crt`.
- **Tests:** `net.SecurityTest.AuthorityIsNotCreatedAgainBesideItsCertificates`; script
  `operator_init_replaces_authority_key`.
- **Cost:** After an `init` that was killed between its first two files, the directory must be deleted.
