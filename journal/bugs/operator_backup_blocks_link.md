# Open: a backup or a replica's copy delays critical work on a narrow link

- **Found by:** The model tester for the operator's tools.
- **How it showed:** At 10 Mbit/s, every call of criticality 15 with a deadline of 100 ms was refused during a backup or an export. At 20 Mbit/s, 60% failed.
  While a follower copied its site behind such a link, 37 to 57% of the calls with 150 ms failed.
- **Cause:** The transfer has its own session, so its low priority means nothing to the leaders' session. Its congestion window keeps 20 to 60 ms in the
  link's queue instead of 4. Why it does so was not traced.
- **Failed attempt:** [Keeping the window when the base delay rises](stress_shared_link_queue_grows.md). The figures above were measured with it.
- **Not tried:** Smaller pages with pauses between them.
- **Tests:** The script of this name and `operator_disk_replacement_blocks_link`, expected to fail.
