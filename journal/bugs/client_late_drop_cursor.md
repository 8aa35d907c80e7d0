# Late copies of cursor requests undid later ones

- **Found by:** the model testers for the clients.
- **How it showed:** Under packet loss, a copy of `drop_cursor` deleted the cursor that was created after it
  returned, and a copy of an acknowledgement moved a rewound cursor. Commands were skipped without a gap.
- **Cause:** Each resend is its own message, which can arrive after the reply, and the site applied each. A copy of
  a subscription also created a dropped cursor again.
- **Fix:** The leader remembers the latest 8,192 updates and subscriptions of each connection, and repeats their
  results. It applies no update that is older than all of them. A copy cannot reach another leader, because a
  request names its term.
- **Rejected:** A generation in each cursor: it changes a stored struct, and `drop_cursor` would need a second round
  trip.
- **Tests:** `engine.LateRequestTest.DropDoesNotDeleteALaterCursor`, `SubscriptionDoesNotCreateADroppedCursor`,
  `AcknowledgementDoesNotMoveARewoundCursor`; scripts `client_late_drop_cursor`, `client_late_acknowledgement`.
- **Cost:** Up to 16 bytes of the leader's memory for each remembered request, plus the tree's overhead.
