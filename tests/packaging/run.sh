#!/usr/bin/env bash
# Usage: run.sh BUILD_DIRECTORY DEB_FILE
# Installs FirmDB outside the checkout in both ways, and uses each installation from a separate
# CMake project, from Python and from firmdb-bench.
set -euo pipefail
build_directory=$(realpath "$1") deb_file=$(realpath "$2")
scratch_directory=$(mktemp -d)
cp -r "$(dirname "$0")/consumer" "$scratch_directory"
cd "$scratch_directory"
cluster_pid=

stop_cluster() {
  local pid=$cluster_pid
  cluster_pid=
  [[ -z $pid ]] || { kill "$pid" && wait "$pid"; }
}
trap 'stop_cluster || true; rm -rf "$scratch_directory"' EXIT

start_cluster() {
  local prefix=$1 cluster_file=$2
  "$prefix/bin/firmdb" up --cluster "$cluster_file" --sites 1 --replicas 1 --first-port 0 \
    --gateway-port 0 --dashboard-port 0 >"$prefix.log" &
  cluster_pid=$!
  # `firmdb up` exits if the cluster is not ready within its own timeout.
  until grep -qs '^Ready' "$prefix.log"; do
    kill -0 "$cluster_pid"
    sleep 0.1
  done
}

test_installation() {
  local prefix=$1 cluster_file=$1-cluster/cluster.toml
  echo "Testing the installation in $prefix"
  cmake -S consumer -B "$prefix-consumer" -G Ninja -DCMAKE_PREFIX_PATH="$prefix" >/dev/null
  cmake --build "$prefix-consumer"

  # A program that was linked to the library of ABI 0.1 must not load this one.
  [[ -z $(find "$prefix" -name 'libfirmdb.so.0.1*') ]]

  start_cluster "$prefix" "$cluster_file"
  "$prefix-consumer/consumer" "$cluster_file"
  PYTHONPATH=$prefix/lib/python3/dist-packages /usr/bin/python3 consumer/read_row.py "$cluster_file"
  stop_cluster

  DEMO_SIZE=small "$prefix/bin/firmdb-demo" | tee "$prefix-demo.log"
  grep -q 'demo-small: [01] of 1 runs passed' "$prefix-demo.log"
}

cmake --install "$build_directory" --prefix "$PWD/installed" >/dev/null
test_installation "$PWD/installed"
dpkg-deb --extract "$deb_file" unpacked
test_installation "$PWD/unpacked/usr"
echo "Both installations work."
