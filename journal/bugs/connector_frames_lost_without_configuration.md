# C37.118 frames are lost at a leap second and after a spontaneous stream's change

- **Found by:** The connector's author.
- **How it showed:** By the code. No real device was available.
- **Status:** Open, since no safe fix exists for either case.
- **Spontaneous stream:** Until the device sends a CFG-2 frame, two devices with different factors send the same data frames for different voltages. The stream
  has no channel for a request. Any decoding is wrong for one of them. A mapping with `port` avoids the loss.
- **Leap second:** An inserted second repeats its timestamps, and a site stores only a sample that is newer than the stored one. Stamping those frames just
  after the last one would date them up to 1 s ahead of a site whose clock has repeated the second too, which rejects them. Stamping them in the next second
  would make that second's true frames older than the stored sample.
- **Tests:** `connect.ConfigurationChangeTest` shows that the loss is no wrong value, and that the stream resumes.
