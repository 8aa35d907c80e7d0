"""Under `until_committed`, a direct child that aborted or was refused is retried while the episode lasts.

Trigger: a rule with `site => 1` triggers two children. One is refused because site 2 is cut off for a moment.
Expected: after the repair, the next sample of the same overload sheds at site 2.
Got: the episode counts as satisfied, and site 2 never sheds. Sites 0 and 1 stay connected, so no result is lost.
Control: the rule has no `site`.
"""

from harness import run_case
from rules_remote_root_repeats_child import check_single_action

run_case(lambda case: check_single_action(case, rule_site=1))
