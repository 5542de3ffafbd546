#!/usr/bin/env bash
# For benchmarks that watch a run's relays, or give them cold disks. They set $programs and $dir, and call
# stop_watching when they exit.
: "${programs:?}" "${dir:?}"
groups=/sys/fs/cgroup/blkio/postern-bench-$$

# As root, and where the kernel has the blkio controller, every start of a relay is in that relay's cgroup.
cat >"$dir/postern" <<END
#!/bin/sh
if [ "\$1 \$2" = 'relay run' ] && [ -d "$groups" ]; then
  mkdir -p "$groups/\${4##*/}" && echo \$\$ >"$groups/\${4##*/}/cgroup.procs"
fi
exec "$(realpath "$programs/postern")" "\$@"
END
chmod +x "$dir/postern"
mkdir "$groups" 2>/dev/null || true

# Plays $dir/workload in the background, with these further options. Its process id is then $run.
start_run() {
  touch "$dir/log" "$dir/turns"
  "$programs/postern-fleet" run "$dir/workload" --out "$dir/run" --postern "$dir/postern" "$@" >"$dir/log" 2>&1 &
  run=$!
  note_turns &
}

await_phase() {
  until grep -q "phase $1\$" "$dir/log"; do
    kill -0 "$run" || { cat "$dir/log" >&2; exit 1; }
    sleep 0.1
  done
}

# Prints this field of each.
relays() {
  jq -r ".nodes[] | select(.role == \"relay\").$1" "$dir/run/cluster/cluster.json" 2>/dev/null || true
}

note_turns() {
  while sleep 5; do
    relays metrics | xargs -r -I{} curl -s -m 2 --noproxy '*' 'http://{}/metrics' |
      awk '/^postern.*longest_turn_seconds/ { print $2 }' >>"$dir/turns" || true
  done
}

print_longest_turn() {
  sort -g "$dir/turns" | tail -n 1 | awk '{ printf "longest turn of a relay: %.0f ms\n", $1 * 1000 }'
}

# Reads and bytes read a second, for each relay. 0 is no limit.
cap_reads() {
  local disk group
  disk=$(findmnt --noheadings --raw --output MAJ:MIN --target "$dir")
  for group in "$groups"/*/; do
    [ -d "$group" ] || continue
    echo "$disk $1" >"$group/blkio.throttle.read_iops_device"
    echo "$disk $2" >"$group/blkio.throttle.read_bps_device"
  done
}

# From now on each relay, also a later one, has a small disk's reads, and only its newest fifth in the page cache.
chill_disks() {
  [ -d "$groups" ] || echo "The disks are not capped. That takes root, and the blkio controller." >&2
  (
    trap 'jobs -p | xargs -r kill' EXIT
    trap exit TERM
    declare -A trimmed
    while :; do
      cap_reads 3000 $((125 << 20))
      while read -r data; do
        [ -v "trimmed[$data]" ] || { "$programs/postern-fleet" trim-cache "$data" & trimmed[$data]=$!; }
      done < <(relays data)
      sleep 1
    done
  ) &
  chiller=$!
}

warm_disks() {
  kill "$chiller"
  wait "$chiller" || true
  cap_reads 0 0
}

disk_reads() {
  { cat "$groups"/*/blkio.throttle.io_serviced 2>/dev/null || true; } | awk '$2 == "Read" { sum += $3 } END { print sum + 0 }'
}

stop_watching() {
  jobs -p | xargs -r kill 2>/dev/null || true
  wait
  rmdir "$groups"/*/ "$groups" 2>/dev/null || true
}
