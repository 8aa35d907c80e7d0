"""Charges the costs at machine addresses to the engine's source code.

Library code, which includes src/base and the allocator in src/server, is charged to the innermost
caller in another directory of src/. Costs whose innermost caller is in sim/ or bench/ are
dropped.
"""

import json
import re
import shutil
import subprocess
from collections import defaultdict
from collections.abc import Iterable
from pathlib import Path

Costs = dict[str, float]

EXCLUDED = "excluded"
SOURCE_PATTERN = re.compile(r"(?:^|/)(src|sim|bench)/(?!base/|server/)(\w+)/(\w+\.(?:cpp|h))$")


class Attribution:
    def __init__(self, program: Path, granularity: str) -> None:
        self._program = program
        self._granularity = granularity
        # None for library code.
        self._sources: dict[int, str | None] = {}

    def attribute_stacks(self, stacks: list[tuple[float, list[int]]]) -> Costs:
        """Each stack is a cost and its addresses, innermost first."""
        self._resolve_addresses(address for _, addresses in stacks for address in addresses)
        costs: Costs = defaultdict(float)
        for cost, addresses in stacks:
            sources = filter(None, (self._sources[address] for address in addresses))
            costs[next(sources, "(library)")] += cost
        costs.pop(EXCLUDED, None)
        return costs

    def attribute_callgrind(self, dump_file: Path) -> Costs:
        """A library function's instructions go to its call sites by their inclusive counts."""
        own_costs, calls = self._parse_callgrind(dump_file)
        sites = [*own_costs, *(site for callers in calls.values() for site in callers)]
        self._resolve_addresses(address for _, address in sites)
        shares_by_function: dict[str, Costs] = {}

        def get_shares(function: str, address: int) -> Costs:
            if source := self._sources[address]:
                return {source: 1}
            if function not in shares_by_function:
                # A recursive call finds no shares, and so has no weight.
                shares_by_function[function] = {}
                weights: Costs = defaultdict(float)
                for site, inclusive_cost in calls[function].items():
                    for source, share in get_shares(*site).items():
                        weights[source] += share * inclusive_cost
                total = sum(weights.values())
                shares_by_function[function] = {
                    source: weight / total for source, weight in weights.items() if weight > 0
                }
            return shares_by_function[function]

        costs: Costs = defaultdict(float)
        for site, cost in own_costs.items():
            for source, share in (get_shares(*site) or {"(library)": 1}).items():
                costs[source] += share * cost
        costs.pop(EXCLUDED, None)
        return costs

    def _parse_callgrind(
        self, dump_file: Path
    ) -> tuple[dict[tuple[str, int], int], dict[str, dict[tuple[str, int], int]]]:
        """Returns the costs by site, and each function's inclusive costs by call site.

        A site is a function and an address, which is 0 outside the program.
        """
        own_costs: dict[tuple[str, int], int] = defaultdict(int)
        calls: dict[str, dict[tuple[str, int], int]] = defaultdict(lambda: defaultdict(int))
        fields: dict[str, str] = {}
        for line in dump_file.read_text().splitlines():
            if line.startswith("0x"):
                address, _, cost = line.partition(" ")
                is_in_program = fields["ob"].endswith(f"/{self._program.name}")
                site = (fields["fn"], int(address, 16) if is_in_program else 0)
                costs = calls[fields["cfn"]] if fields.pop("calls", None) else own_costs
                costs[site] += int(cost or 0)
            else:
                name, _, value = line.partition("=")
                fields[name] = value
        return own_costs, calls

    def _resolve_addresses(self, addresses: Iterable[int]) -> None:
        new_addresses = sorted(set(addresses) - self._sources.keys())
        symbolizer = shutil.which("llvm-symbolizer-19") or "llvm-symbolizer"
        output = subprocess.run(
            [symbolizer, f"--obj={self._program}", "--output-style=JSON", "--functions=short"],
            input="".join(f"{address:#x}\n" for address in new_addresses),
            stdout=subprocess.PIPE,
            text=True,
            check=True,
        ).stdout
        for address, line in zip(new_addresses, output.splitlines(), strict=True):
            self._sources[address] = self._find_source(json.loads(line)["Symbol"])

    def _find_source(self, inlined_frames: list[dict[str, str]]) -> str | None:
        for frame in inlined_frames:
            if match := SOURCE_PATTERN.search(frame["FileName"]):
                root, directory, file_name = match.groups()
                if root != "src":
                    return EXCLUDED
                function = frame["FunctionName"].partition("<")[0]
                return {
                    "directory": directory,
                    "file": f"{directory}/{file_name}",
                    "function": f"{directory}/{file_name} {function}",
                }[self._granularity]
        return None
