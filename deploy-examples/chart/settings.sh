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
printf '%s\n%s\n' "$SETTINGS" "$own" >"/etc/exactmerge/$PART.toml"
