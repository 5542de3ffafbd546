#!/usr/bin/env bash
# For benchmarks that watch a run's relays, or give them cold disks. They set $programs and $dir, and call
# stop_watching when they exit.
: "${programs:?}" "${dir:?}"
groups=/sys/fs/cgroup/blkio/postern-bench-$$ iops=3000 bps=$((125 << 20))

# As root, and where the kernel has the blkio controller, every start of a relay is in that relay's cgroup.
# If $disk_gb is set, each relay also has a file system of its own, so that its writes can be capped without holding up others' syncs.
cat >"$dir/postern" <<END
#!/bin/sh
if [ "\$1 \$2" = 'relay run' ] && [ -d "$groups" ]; then
  mkdir -p "$groups/\${4##*/}" && echo \$\$ >"$groups/\${4##*/}/cgroup.procs"
  if [ -n "${disk_gb:-}" ] && ! mountpoint -q "\$4/data"; then
    mkfs.ext4 -q -m 0 -E lazy_itable_init=0 "\$4.image" "${disk_gb:-}G" && mount --mkdir -o loop "\$4.image" "\$4/data" || exit
    for cap in read_iops:$iops write_iops:$iops read_bps:$bps write_bps:$bps; do
      echo "\$(mountpoint -d "\$4/data") \${cap#*:}" >"$groups/\${4##*/}/blkio.throttle.\${cap%:*}_device"
    done
  fi
fi
exec "$(realpath "${postern:-$programs/postern}")" "\$@"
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
  [ -z "${disk_gb:-}" ] || return 0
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
      cap_reads "$iops" "$bps"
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

# Of one relay, after a run that has kept its data.
time_starts() {
  local data=$dir/run/cluster/relay-north-0/data cache began took relay cpu memory
  for cache in cold cached cold cached cold cached; do
    [ "$cache" = cached ] || find "$data" -type f -exec dd if={} iflag=nocache count=0 status=none \;
    : >"$dir/log"
    began=$(date +%s%3N)
    "$dir/postern" relay run --dir "$(dirname "$data")" >"$dir/log" 2>&1 &
    until grep -q listening "$dir/log"; do
      kill -0 $! || { cat "$dir/log" >&2; exit 1; }
      sleep 0.01
    done
    took=$(($(date +%s%3N) - began))
    relay=$(pgrep -n -P $!)
    cpu=$(awk '{ print ($14 + $15) * 10 }' "/proc/$relay/stat")
    sleep 2
    memory=$(awk '/^VmHWM/ { peak = $2 } /^VmRSS/ { printf "%d MiB after a peak of %d", $2 / 1024, peak / 1024 }' "/proc/$relay/status")
    echo "$cache: $took ms, $cpu ms of CPU, $memory"
    kill $!
    wait $! || true
  done
}

stop_watching() {
  jobs -p | xargs -r kill 2>/dev/null || true
  wait
  umount --quiet --lazy "$dir"/run/cluster/relay-*/data 2>/dev/null || true
  rmdir "$groups"/*/ "$groups" 2>/dev/null || true
}
