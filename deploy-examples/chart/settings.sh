# Takes this pod's own folder out of the one Secret that all pods share.
umask 077
tar -xzf /run/hosts/hosts.tar.gz -C /etc/exactmerge --no-same-owner --strip-components=2 "./$HOST" || {
    echo >&2 "The Secret has no folder $HOST. Add that host with exactmerge cluster, and update the Secret."
    exit 1
}
own=$(cat "/etc/exactmerge/$PART.toml")
if [ "$PART" = node ] && [ -n "$ZONE" ]; then
    own=$(printf '%s\n' "$own" | sed "s/^zone = .*/zone = \"$ZONE\"/")
fi
# TOML takes no key twice, so what the host's own file sets is left out of the chart's settings.
without=$(printf '%s\n' "$own" | sed -n 's|^ *\([a-z_]*\) *=.*|/^ *\1 *=/d|p')
printf '%s\n%s\n' "$(printf '%s\n' "$SETTINGS" | sed -e "$without")" "$own" >"/etc/exactmerge/$PART.toml"
