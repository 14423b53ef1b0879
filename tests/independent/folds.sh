#!/bin/bash
# As root: each fault at each step of a fold, and faults of the ledger under folds, on both ledgers.
# A run takes about 5 minutes, a core and 2 GB of disk, and there are 16, of which the first takes twice that.
#     tests/independent/folds.sh SEED DIR [RUNS_AT_ONCE]
seed=${1:?a seed} folder=${2:?a new folder} models=(folded folded-whole)
mkdir -p "$folder"

plan() {
    echo "$1 --only $2 --model ${models[seed % 2]} --seed $seed --faults" "${@:3}"
    seed=$((seed + 1))
}

check() {
    python -m tests.independent local --dir "$folder/$1" "${@:2}" > "$folder/$1.txt" 2>&1 &&
        rm -rf "$folder/$1"/*/load/arrays
}

export folder
export -f check
{
    plan admin governed-folds
    for ledger in etcd-3 sqlite; do
        for fault in old_disks empty_disks power_cuts paused cut_off killed; do
            plan "$ledger-$fault" $ledger "${fault}_in_folds"
        done
        seed=$((seed + 1))  # So each fault meets both models.
    done
    plan members etcd-3 members_restarted_in_turn all_members_restarted members_rolled_back_in_turn \
        all_members_rolled_back most_members_emptied recovery_of_a_working_ledger
    plan ledger-file sqlite old_ledger lost_ledger recovery_of_a_working_ledger lost_ledger old_ledger
    plan five-hosts folded
} | xargs -P "${3:-4}" -L 1 bash -c 'check "$@"' check
status=$?
grep -A6 -E '^(BROKEN|PASSED|FAILED)' "$folder"/*.txt
exit $status
