# A C++ program with a global client crashed at exit

- **Found by:** the model tester for the clients.
- **How it showed:** 3 of 100 runs had SIGSEGV, and some hung.
- **Cause:** OpenSSL's exit handler ran before the client's destructor had stopped its threads.
- **Fix:** The client initializes OpenSSL without that handler. A program that has used OpenSSL earlier has to do so
  itself.
- **Tests:** `net.OpenSslLifetimeTest.LibraryOutlastsStaticDestructors`; script
  `client_global_client_crashes_at_exit`.
- **Cost:** None.
