# The dashboard and `firmdb status` misreported the cluster's state

- **Found by:** A model that used the dashboard in a browser.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| "site 1 has no leader" for one of three shards, and voter lists without a shard | The first shard's id prints as its site | "shard 0 of site 1", and one line of voters for each shard | `dashboard.sharded_site` |
| A learner was listed as a voter, so an operator could stop a needed node | The target set was shown | `list_current_voters`: the old set while learning, and both in the joint phase | `launcher.ClusterHealthTest` |
| "admitting all classes" while the site refused work | The admission level rises only after 50 ms of backlog, and a poll samples one instant | The card and the header also use the site's counters of refusals | `dashboard.ActivityTracker`, `dashboard.site_card` |
| The supported version was shown before finalization | The wrong field | The active version, and the supported one if it differs | `dashboard.site_card` |
| Advice to add a replica that was being added or removed | One message for every nonmember | None during its change, and advice to unlist one that has been a member | `launcher.ClusterHealthTest` |
| A wrong token got the message for none, a lost connection showed the browser's error, and 10 characters of an id fit at 390 px | | A message for each case, and a row for the id | `dashboard.browser` |

- **Cost:** None.
