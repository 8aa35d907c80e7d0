# A child's command can precede its parent's

- **Found by:** a model tester of the connectors.
- **How it showed:** With 20% loss between two sites, 10 to 17 of 600 sequential children closed a breaker before their parent had opened
  the other.
- **Cause:** The handoff can reach the site before the parent's decision, and each row applies as soon as its own earlier intents are
  decided.
- **Fix:** None; the bug is open. The manual says to start the second step from the reported position of the first breaker, which
  break-before-make needs anyway.
- **Failed attempts:** Only analyzed, not built. Holding a handoff while the receiver has the parent's undecided vote needs an index of the
  votes by transaction, on the path of every vote. It would still not give the order, because the parent's row can wait behind a third
  transaction's intent while the child's row does not.
- **Tests:** `tests/repro/connector_child_command_precedes_parent.py`.
