# A multiprocessing worker lost its queued rows

- **Found by:** The model tester for clients.
- **How it showed:** A pool was closed and joined, and most of 40,000 queued rows were lost without a message.
- **Cause:** The last flush was a `weakref.finalize`, and such a worker ends by `os._exit`.
- **Fix:** In a worker, the first `queue_readings` also registers the flush with `multiprocessing.util.Finalize`. The constructor would be too early: a worker's
  start clears what the import of the main module has registered.
- **Tests:** `interfaces.python_feed`, with each start method, and the script.
- **Cost:** The import of `multiprocessing.util`.
