#!/bin/sh
# Usage, as root on each node after each boot: peer-routes.sh HOST...
# Adds a route to each other node with a minimum TCP retransmission timeout of 20 ms instead of 200.
# fedpace sets that on its own sockets from Linux 6.15 on, but etcd has no such option.
# Each route copies the current next hop, so run it again if that changes. Devices are unaffected.
set -eu
own_protocol=213 # An unassigned number, which marks this script's routes.

for host in "$@"; do
    addresses=$(getent ahosts "$host" | awk '{print $1}' | sort -u)
    [ -n "$addresses" ] || { echo "error: host=$host has no address" >&2; exit 1; }
    for address in $addresses; do
        # An earlier run's route would hide the current next hop. Another host route is kept.
        case $address in *:*) family=-6 ;; *) family=-4 ;; esac
        ip "$family" route flush exact "$address" proto "$own_protocol"
        protocol=$own_protocol
        [ -z "$(ip "$family" route show exact "$address")" ] || protocol=boot
        route=$(ip -oneline route get "$address")
        case $route in local\ *) continue ;; esac
        next_hop=$(echo "$route" | grep -oE ' (via( inet6?)?|dev|src) [^ ]+')
        # shellcheck disable=SC2086
        ip route replace "$address" $next_hop proto "$protocol" rto_min 20ms
    done
done
