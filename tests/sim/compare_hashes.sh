#!/usr/bin/env bash
# Usage: compare_hashes.sh FIRMDB_SIM FIRST..LAST
# Expects equal trace hashes from two runs, which differ in their addresses, hash table seeds and
# assignment of seeds to processes.
set -euo pipefail

first_hashes=$("$1" --seeds "$2" --jobs 2 --hashes | grep 'trace hash' | sort)
second_hashes=$("$1" --seeds "$2" --jobs 3 --hashes | grep 'trace hash' | sort)
diff <(echo "$first_hashes") <(echo "$second_hashes")
