# A program for the previous release could load the new library

- **Found by:** the model tester for the operator's tools, by reading the code
- **How it showed:** `Client` has other virtual methods than at 825fe29, while the SONAME was still
  `libfirmdb.so.0.1`. A program that was not recompiled would call the wrong ones. This was not run.
- **Cause:** The SONAME followed the project version.
- **Fix:** The library is `libfirmdb.so.0.2`.
- **Tests:** `make test-package`.
- **Cost:** None.
