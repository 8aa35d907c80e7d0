# The documented order of "Add a site" stopped all-site transactions

- **Found by:** the model tester for the operator's tools.
- **How it showed:** From the reload until the new site had a leader, 10 of 10 queries over all sites were refused.
- **Cause:** The manual changed every cluster file before the new nodes ran.
- **Fix:** The manual starts the new nodes first. The system is unchanged: a site in the file that does not run is
  unreachable.
- **Tests:** None in `make test`. The tester's script passed with the new order, which was its control.
- **Cost:** None.
