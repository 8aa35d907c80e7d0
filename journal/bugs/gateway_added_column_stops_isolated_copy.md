# ADD COLUMN stopped a COPY feed to an isolated site

- **Found by:** The model tester for SQL and the clients.
- **How it showed:** After `ADD COLUMN` on a reading table, an unchanged `COPY` without a column list failed at a site
  that was cut off.
- **Cause:** An earlier fix moved the omission of added columns to the evaluation of `INSERT`, which this form of
  `COPY` does not use.
- **Fix:** `COPY` publishes only as many columns as its input has.
- **Tests:** `ReadingPublisherTest.CopyOmitsTheAddedColumnsThatNoLineHas`; the script of this name.
- **Cost:** None.
