"""A retry sees an operator's block that sets its parent's counter exactly to its limit.

This runs the variant `limit` of rules_retry_miscounts_parents_counter.py, which describes it.
"""

import runpy
import sys
from pathlib import Path

sys.argv.insert(1, "limit")
runpy.run_path(str(Path(__file__).with_name("rules_retry_miscounts_parents_counter.py")))
