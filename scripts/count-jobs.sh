#!/usr/bin/env bash
# Usage: count-jobs.sh [MIB_PER_JOB]
# Prints how many parallel jobs fit the cores and the memory, including a container's limits.
set -euo pipefail
bytes_per_job=$((${1:-1024} << 20))
job_count=$(nproc)

limit_jobs() {
  job_count=$(($1 < job_count ? $1 : job_count))
}

if read -r quota period 2>/dev/null </sys/fs/cgroup/cpu.max && [[ $quota != max ]]; then
  limit_jobs $(((quota + period - 1) / period))
fi
if read -r max_bytes 2>/dev/null </sys/fs/cgroup/memory.max && [[ $max_bytes != max ]]; then
  limit_jobs $((max_bytes / bytes_per_job))
fi
available_kib=$(awk '/^MemAvailable:/ { print $2 }' /proc/meminfo)
limit_jobs $((available_kib * 1024 / bytes_per_job))
echo $((job_count > 0 ? job_count : 1))
