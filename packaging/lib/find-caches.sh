# shellcheck shell=bash
# A start-up cache fits only the JDK and the jar that made it. The JVM passes over another JDK's in silence,
# and runs another jar's classes from it. So the build records both beside its caches:
#   aot.sum      their checksum
#   aot.release  the JDK's release file, with the jar's time, which spares nearly every start the checksum

# Each function takes the lib directory and the JDK's home.
sum_of_jar_and_jdk() {
  cat "$1/ratchet.jar" "$2/release" | cksum | tr ' ' -
}

label_caches() {
  sum_of_jar_and_jdk "$@" >"$1/aot.sum"
  cat "$2/release" >"$1/aot.release"
  touch -r "$1/ratchet.jar" "$1/aot.release"
}

# Sets caches to the directory whose caches fit: lib, or else one of this user's that may not exist yet.
# shellcheck disable=SC2034 # Read by the script that sources this one.
find_caches() {
  local built running sum
  caches=$1
  read -rd '' built <"$1/aot.release" || true
  read -rd '' running <"$2/release" || true
  if [[ $built != "$running" || $1/ratchet.jar -nt $1/aot.release || $1/ratchet.jar -ot $1/aot.release ]]; then
    sum=$(sum_of_jar_and_jdk "$@")
    [[ $sum == "$(<"$1/aot.sum")" ]] || caches=${XDG_CACHE_HOME:-~/.cache}/ratchet/$sum
  fi
}
