#!/bin/sh
# Usage: copy-tls.sh SOURCE_DIRECTORY TARGET_DIRECTORY
# Mirrors one node's TLS files, so that its container needs no mount with the keys of the other nodes.
set -eu
trap 'exit 0' TERM
umask 027
while true; do
  # The key is last, because the node starts once that exists. A node ignores a mix of old and new files.
  for name in revoked.txt ca.pem cert.pem key.pem; do
    if [ ! -e "$1/$name" ]; then
      rm -f "$2/$name"
    elif ! cmp -s "$1/$name" "$2/$name"; then
      cp -f "$1/$name" "$2/.copy"
      mv -f "$2/.copy" "$2/$name"
    fi
  done
  sleep 2 &
  wait
done
