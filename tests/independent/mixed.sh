#!/bin/bash
# As root: faults on both ledgers, under tiles, batches and Learners that train on. It takes about 10 minutes.
#     tests/independent/mixed.sh SEED DIR
check() {
    local name=$1 ledger=$2
    shift 2
    python -m tests.independent local --only "$ledger" --model overlapping --seed "$((seed))" --dir "$folder/$name" \
        --faults "$@" > "$folder/$name.txt" 2>&1 &
    runs+=($!) seed=$((seed + 1))
}

seed=${1:?a seed} folder=${2:?a new folder} runs=() status=0
mkdir -p "$folder"
check sqlite sqlite
check disks etcd-3 old_disks_in_a_power_cut empty_disks old_disks_beside_laggards all_members_rolled_back \
    most_members_emptied empty_disks_beside_laggards old_disks
check absences etcd-3 paused_for_long dead_then_old deaf_for_long dead_then_empty unheard_for_long \
    reboots_during_rejoins
for run in "${runs[@]}"; do
    wait "$run" || status=1
done
grep -A6 -E '^(BROKEN|PASSED|FAILED)' "$folder"/*.txt
exit $status
