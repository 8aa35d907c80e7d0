# Logins depended on the gateway's default site

- **Found by:** the model tester for the gateway.
- **How it showed:** With that site down, nobody could log in to any site. With that site restarted on empty disks,
  the retired initial password logged in to the others.
- **Cause:** The verifier came from the default site, whatever the session's home was.
- **Fix:** The verifier comes from the session's home. A session also sends DDL, readings and scans to other sites, so
  a home without any definition is not believed until up to three other sites have been asked.
- **Rejected:** Ending sessions when the password changes: the session that runs `ALTER ROLE` would end too. An empty
  home whose three successors are all unreachable still accepts the initial password, like any site that has not heard
  a change.
- **Tests:** `interfaces.login` (`test_login_does_not_need_the_default_site`, `EmptySiteTest`); scripts
  `gateway_login_needs_default_site`, `gateway_login_trusts_empty_site`.
- **Cost:** The gateway keeps one more client for each home site in use. In a cluster without definitions, a login
  makes up to three more requests, of at most 2 s each.
- **After an independent test:** a home that was cut off accepted the old password, and the session then ran DDL at
  site 0. A login now also asks site 0 and uses the newer catalog, so it takes 2 s longer while site 0 is down
  (`OutdatedSiteTest`; script `gateway_old_password_at_isolated_site`).
