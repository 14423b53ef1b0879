#!/usr/bin/env bash
# Times real `exactmerge push` and `exactmerge pull` commands over a clinic's link, against one TLS node with etcd.
# Needs root, iproute2, curl, etcd, vde-switch and vde-wirefilter. clinic_link.py describes the two measurements.
#
#   benchmarks/clinic_link.sh DIR pushes
#   benchmarks/clinic_link.sh DIR pulls --matrices 56
#
# DIR is a new folder for the sites and the logs. NODE_DIR is a new one for the node's data, by default inside DIR.
# Each site is a network namespace. Its delay and its queue are in a second one, so that its TCP finds them only as it
# would find a router's. CONGESTION is the TCP algorithm at both ends.
set -euo pipefail
dir=$(realpath "$1") && shift && mkdir "$dir"
data=${NODE_DIR:-$dir/data} && mkdir "$data"
net=clinic$$ node=10.232.0.1 congestion=${CONGESTION:-cubic} spaces=()
on() { ip netns exec "$net-$1" "${@:2}"; }
space() { ip netns add "$net-$1" && spaces+=("$1") && on "$1" ip link set lo up; }

finish() {
    for name in "${spaces[@]}"; do
        ip netns pids "$net-$name" | xargs -r kill -KILL || true
        ip netns del "$net-$name"
    done
    rm -rf "$dir/cluster" "$dir/sites" "$dir"/switch-* "$data"
}
trap finish EXIT

link() {  # a name, a number, Mbit/s down, Mbit/s up
    local site=$1 wire=$1-wire subnet=10.232.$2 end
    space "$site" && space "$wire"
    on "$wire" ip link add to-site type veth peer name eth0 netns "$net-$site"
    on "$wire" ip link add to-node type veth peer name "$site" netns "$net-node"
    for end in to-site to-node; do
        on "$wire" ip tuntap add "tap-$end" mode tap
        on "$wire" ip link add "bridge-$end" up type bridge
        on "$wire" ip link set dev "$end" master "bridge-$end" up
        on "$wire" ip link set dev "tap-$end" master "bridge-$end" txqueuelen 10000 up
    done
    # Each queue holds one round trip.
    on "$wire" tc qdisc add dev to-site root tbf rate "$3mbit" burst 32k latency 50ms
    on "$wire" tc qdisc add dev to-node root tbf rate "$4mbit" burst 16k latency 50ms
    # A wire does not wait for a core, so these two go before other work.
    on "$wire" nice -n -15 vde_switch --daemon --hub --tap tap-to-site --sock "$dir/switch-$site" </dev/null >/dev/null
    on "$wire" nice -n -15 setsid -f sh -c 'sleep infinity | wirefilter -v "$0:tap://tap-to-node" -d 25' \
        "$dir/switch-$site" </dev/null >>"$dir/wires.log" 2>&1
    on node ip address add "$subnet.1/24" dev "$site"
    on node ip link set dev "$site" up
    on node ip route add "$subnet.2" dev "$site" congctl "$congestion"
    on "$site" ip address add "$subnet.2/24" dev eth0
    on "$site" ip link set eth0 up
    on "$site" ip route add "$node" via "$subnet.1" congctl "$congestion"
}

space node
on node ip address add "$node/32" dev lo
for rank in 4 16 64; do link "rank$rank" "$rank" 100 20; done
link slow 1 10 10

exactmerge cluster init --dir "$dir/cluster" "$node,name=one,data=$data" >/dev/null
EXACTMERGE_TOKEN=$(cat "$dir/cluster/admin-token")
export EXACTMERGE_TOKEN EXACTMERGE_CA=$dir/cluster/ca.pem EXACTMERGE_URL=https://$node:7420
sed -i "1i threads = ${THREADS:-3}" "$dir/cluster/hosts/one/node.toml"
for program in ledger-member node; do
    on node setsid -f exactmerge "$program" --config "$dir/cluster/hosts/one/${program%-member}.toml" \
        >"$dir/$program.log" 2>&1
done
on node exactmerge cluster found --config "$dir/cluster/hosts/one/ledger.toml" >/dev/null
ready=(curl -sf --noproxy '*' --cacert "$EXACTMERGE_CA" -o /dev/null "$EXACTMERGE_URL/ready")
on node "${ready[@]}" --retry 60 --retry-delay 1 --retry-all-errors
for site in rank4 rank16 rank64 slow; do
    on "$site" "${ready[@]}" --max-time 20
    on "$site" "${ready[@]}" --max-time 20 -w "$site: an idle round trip takes %{time_connect} s\n"
done
on node python "$(dirname "$0")/clinic_link.py" "$net" "$dir/sites" "$@"
