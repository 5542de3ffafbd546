#!/bin/sh
# Enrols or revokes a phone through the admin API, with curl alone. Set API and TOKEN.
# Usage: phone.sh enrol NAME MISSION | revoke NAME    The names are put into JSON as they are.
set -eu

# It succeeds only once the change is committed. If it fails as `pending`, run it again.
# The token comes on standard input, so that `ps` does not show it.
post() {
    echo "Authorization: Bearer $TOKEN" |
        curl --silent --show-error --fail-with-body --retry 5 --header @- --json "$2" "$API/v1/$1"
}

case $1 in
    enrol) post devices "{\"name\": \"$2\", \"mission\": \"$3\"}" ;;
    revoke) post revoke "{\"devices\": [\"$2\"], \"reason\": \"stolen\"}" ;;
    *) echo "usage: phone.sh enrol NAME MISSION | revoke NAME" >&2 && exit 2 ;;
esac
