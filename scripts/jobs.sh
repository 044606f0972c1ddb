# shellcheck shell=bash
# Runs commands side by side, one for every four cores, and prints each one's output whole when it ends.
job_slots=$((($(nproc) + 3) / 4))
job_logs=target/test-logs
declare -A job_pids
rm -rf "$job_logs"
mkdir -p "$job_logs"

# job NAME COMMAND...
job() {
  while (($(jobs -rp | wc -l) >= job_slots)); do wait -n || true; done
  local log=$job_logs/$1 began=$SECONDS
  touch "$log.failed"
  (
    verdict=FAILED
    "${@:2}" >"$log.log" 2>&1 </dev/null &
    wait $! && verdict=passed && rm "$log.failed"
    echo "== $1 $verdict in $((SECONDS - began)) s" >>"$log.log"
    flock "$job_logs" cat "$log.log"
  ) &
  job_pids[$1]=$!
}

# require_jobs NAME... waits for these alone, and exits if one has failed.
require_jobs() {
  local name
  for name; do
    wait "${job_pids[$name]}" 2>/dev/null || true # It may have been waited for already.
    [[ ! -e $job_logs/$name.failed ]] || finish_jobs
  done
}

# Waits for all jobs, and exits if one has failed.
finish_jobs() {
  wait
  local failed
  failed=$(find "$job_logs" -name '*.failed' -printf '%f\n' | sed 's/.failed$//' | paste -sd' ')
  if [[ -n $failed ]]; then
    echo "ratchet: FAILED: $failed. The output is above, and in $job_logs." >&2
    exit 1
  fi
}
