#!/usr/bin/env bash
# Runs `exactmerge bench` on one machine against a TLS cluster with etcd, each node in a network namespace of its own
# behind a rate-limited link. Needs root, iproute2 and etcd.
#
#   NODES=6 MBIT=1600 FAULTS="none none kill:8" benchmarks/shaped_links.sh DIR --sites 500 --matrices 21 --width 4096
#
# FAULTS has one word a round: none, or FAULT:WHEN. FAULT is kill, pause, link (a tenth of the rate), disk (writes
# at a tenth of the link's rate; it needs cgroup v1) or leader (etcd's is killed). WHEN is the seconds after the round
# starts, or `close`. Each fault is undone once its round is over.
# With PIN=1, each host is held to four cores of its own. With UNEVEN=40, the links run from 40% under MBIT to 40% over.
set -euo pipefail
NODES=${NODES:-6} MBIT=${MBIT:-1600}
read -ra faults <<<"${FAULTS:-none none}"
dir=$(realpath "$1") && shift && mkdir "$dir"
net=shaped$$ load=$((NODES + 1)) victim=$NODES
throttled=/sys/fs/cgroup/blkio/$net
host() { echo "10.231.0.$1"; }
on() { ip netns exec "$net-$1" "${@:2}"; }

finish() {
    for n in $(seq "$load") switch; do
        ip netns pids "$net-$n" | xargs -r kill -KILL
        ip netns del "$net-$n"
    done
    rm -rf "$dir"/cluster "$dir"/data-*
    [ ! -d "$throttled" ] || { sleep 1 && rmdir "$throttled"; }
}
trap finish EXIT

shape() {
    local mbit=$(($2 + $2 * ${UNEVEN:-0} * (2 * $1 - NODES - 1) / NODES / 100))
    on "$1" tc qdisc replace dev eth0 root tbf rate "${mbit}mbit" burst 1m latency 20ms
    on switch tc qdisc replace dev "port$1" root tbf rate "${mbit}mbit" burst 1m latency 20ms
}
start() {  # a host's number, and `node` or `ledger-member`
    local config="$dir/cluster/hosts/h$1/${2%-member}.toml"
    local cores=0-$(($(nproc) - 1))
    [ -z "${PIN:-}" ] || cores=$((4 * $1 - 4))-$((4 * $1 - 1))
    ip netns exec "$net-$1" taskset -c "$cores" exactmerge "$2" --config "$config" >>"$dir/$2$1.log" 2>&1 &
    echo $! >"$dir/$2$1.pid"
    disown
}
signal() { kill "-$1" "$(cat "$dir/node$victim.pid")"; }
throttle() {
    mkdir -p "$throttled"
    echo "$(findmnt -rno MAJ:MIN -T "$dir" | head -1) $((MBIT * 12500))" >"$throttled/blkio.throttle.write_bps_device"
    cat "$dir/node$victim.pid" >"$throttled/cgroup.procs"
}
leads() {
    local tls=$dir/cluster/hosts/h$1
    on "$load" curl -s --cacert "$EXACTMERGE_CA" --cert "$tls/certificate.pem" --key "$tls/key.pem" \
        "https://$(host "$1"):7479/metrics" | grep "^etcd_server_is_leader 1" >/dev/null
}
await() { until grep -q "$1" "$dir/progress.log"; do kill -0 "$bench" && sleep 0.05; done; }

ip netns add "$net-switch"
on switch ip link add switch up type bridge
hosts=() urls=()
for n in $(seq "$load"); do
    ip netns add "$net-$n"
    on switch ip link add "port$n" mtu 9000 type veth peer name eth0 mtu 9000 netns "$net-$n"
    on switch ip link set "port$n" master switch up
    on "$n" ip address add "$(host "$n")/24" dev eth0
    on "$n" ip link set eth0 up
    on "$n" ip link set lo up
    [ "$n" = "$load" ] && break
    shape "$n" "$MBIT"
    hosts+=("$(host "$n"),name=h$n,data=$dir/data-$n") urls+=("https://$(host "$n"):7420")
done

exactmerge cluster init --dir "$dir/cluster" "${hosts[@]}" >/dev/null
EXACTMERGE_TOKEN=$(cat "$dir/cluster/admin-token")
export EXACTMERGE_TOKEN EXACTMERGE_CA=$dir/cluster/ca.pem
measuring=()
for n in $(seq "$load"); do
    on "$n" exactmerge bench floors --part "$((n - 1))/$load" --coordinator "$(host 1):7001" --listen "$(host "$n"):7002" \
        --role "$([ "$n" = "$load" ] && echo load || echo server)" --dir "$dir" --out "$dir/floors$n.json" >/dev/null &
    measuring+=($!)
done
wait "${measuring[@]}"
for n in $(seq "$NODES"); do
    sed -i '1i threads = 4' "$dir/cluster/hosts/h$n/node.toml"
    [ "$n" -le 3 ] && start "$n" ledger-member
    start "$n" node
done
ip netns exec "$net-1" exactmerge cluster found --config "$dir/cluster/hosts/h1/ledger.toml" >/dev/null
for url in "${urls[@]}"; do
    on "$load" curl -sf --retry 60 --retry-delay 1 --retry-all-errors --cacert "$EXACTMERGE_CA" "$url/ready" >/dev/null
done

touch "$dir/progress.log"
on "$load" exactmerge bench --url "$(IFS=,; echo "${urls[*]}")" --floors "$dir/floors1.json" --dir "$dir" \
    --rounds "${#faults[@]}" --out "$dir/report" "$@" 2>"$dir/progress.log" &
bench=$!
for round in $(seq "${#faults[@]}"); do
    IFS=: read -r fault when <<<"${faults[round - 1]}"
    [ "$fault" = none ] && continue
    await "round $round starts"
    if [ "$when" = close ]; then await "the uploads of round $round have ended"; else sleep "$when"; fi
    case $fault in
        kill) signal KILL ;;
        pause) signal STOP ;;
        link) shape "$victim" $((MBIT / 10)) ;;
        disk) throttle ;;
        leader)
            for leader in 1 2 3; do leads "$leader" && break; done
            kill -KILL "$(pgrep -P "$(cat "$dir/ledger-member$leader.pid")" -x etcd)"
            ;;
    esac
    await "round $round is over"
    case $fault in
        kill) start "$victim" node ;;
        disk) signal KILL && sleep 3 && start "$victim" node ;;
        pause) signal CONT ;;
        link) shape "$victim" "$MBIT" && signal KILL && sleep 1 && start "$victim" node ;;
        leader) start "$leader" ledger-member ;;
    esac
done
wait "$bench"
