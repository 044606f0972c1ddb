# shellcheck shell=bash
# Exports JAVA_HOME for Maven, or exits saying what to install. Sourced from the checkout's root.
# shellcheck source=packaging/lib/find-java.sh
. packaging/lib/find-java.sh
find_java javac || exit 1
export JAVA_HOME=$java_home
if ! command -v mvn >/dev/null; then
  echo "ratchet: building needs Maven 3.8 or later. On Debian or Ubuntu: sudo apt-get install maven" >&2
  exit 1
fi
