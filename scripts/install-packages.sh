#!/usr/bin/env bash
# Usage: install-packages.sh LIST...
# Installs the missing Debian packages of each scripts/packages/LIST.txt.
set -euo pipefail
cd "$(dirname "$0")/packages"

packages=$(sort -u "${@/%/.txt}")
if ! command -v apt-get >/dev/null; then
  echo "apt-get is not available; assuming the equivalents of: ${packages//$'\n'/ }" >&2
  exit 0
fi

missing=()
for package in $packages; do
  if [[ $(dpkg-query -W -f='${db:Status-Status}' "$package" 2>/dev/null) != installed* ]]; then
    missing+=("$package")
  fi
done
((${#missing[@]} > 0)) || exit 0

echo "Installing ${missing[*]}"
apt_get=(env DEBIAN_FRONTEND=noninteractive apt-get -q -o DPkg::Lock::Timeout=600)
if ((EUID != 0)); then
  apt_get=(sudo "${apt_get[@]}")
fi
# One unreachable package source must not prevent installing from the others.
"${apt_get[@]}" update || true
"${apt_get[@]}" install -y --no-install-recommends "${missing[@]}"
