"""An isolated site whose clock was corrected rejects the correct samples of a publisher whose clock is still ahead.

This is the variant `isolated` of clock_correct_site_rejects_correct_samples.py.
"""

import runpy
import sys
from pathlib import Path

sys.argv.insert(1, "isolated")
runpy.run_path(str(Path(__file__).with_name("clock_correct_site_rejects_correct_samples.py")))
