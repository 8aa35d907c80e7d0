# A number that a subscriber stored is valid again after a return to copies

- **Found by:** a review of the stream origins.
- **How it showed:** Every site returns to copies of its files. Once the stream has grown past the subscriber's
  stored number, that number is accepted, and the records before it are skipped without a gap.
- **Cause:** The copies have the same origins, so the streams reuse the lost numbers.
- **Fix:** Partial. A running subscription fails, its client refuses to acknowledge old records, and a cursor
  returns with the data. A number that a program stores itself and presents later stays undetected.
- **Rejected:** While the numbers are consecutive and one number is the whole position, no site can detect it: a
  start from a copy is the same as an ordinary restart from the same files, after which that number is valid. A
  random jump of the numbers at each restart of a whole site would detect it, but breaks every program that relies
  on consecutive numbers at each power loss. An optional second value protects no existing program, and a program
  that is changed can use a cursor.
- **Tests:** `engine.LostHistoryTest.StreamEndsAndItsCursorSkipsNothing`; script
  `client_stored_sequence_after_copies` shows what remains.
