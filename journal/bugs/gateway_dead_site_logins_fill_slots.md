# Logins to a dead site kept out the logins to healthy ones

- **Found by:** the model tester for the clients.
- **How it showed:** With 64 clients reconnecting to a dead site, logins to site 0 got "the gateway has reached
  --max-connections".
- **Cause:** Each such login held a session slot for 10 s.
- **Fix:** A login asks its home before it takes a slot, which alone passes the script. More clients would still stop
  the acceptor with their waiting threads, so once 16 logins have waited for a site for over 1 s, further ones fail at
  once.
- **Tests:** `interfaces.login` (`test_logins_to_a_silent_site_do_not_accumulate`); script
  `gateway_dead_site_logins_fill_slots`.
- **Cost:** A burst of logins during a stall of over 1 s is partly refused. The script now makes 5 logins instead of
  about 40: its cluster has no definitions, so each also waits 2 s for the dead site (gateway_login_site.md). The
  first guess, that the waiting threads caused this, was wrong.
- **After an independent test:** the wait for site 0 counted against the login's home, so half of the logins to a
  healthy site failed while site 0 was down. Each wait now counts against the site that is asked
  (`test_waiting_for_site_0_does_not_count_against_the_home`; script `gateway_logins_fail_without_catalog_site`).
