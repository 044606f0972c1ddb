# shellcheck shell=bash
# Finds Java 25 or later without starting a JVM, which would add to every start.

# Succeeds, setting java_home, when $1 is a Java 25+ home that has the tool $2.
try_java_home() {
  local line
  [[ -x $1/bin/$2 && -r $1/release ]] || return 1
  while read -r line; do
    if [[ $line =~ ^JAVA_VERSION=\"([0-9]+) ]] && ((BASH_REMATCH[1] >= 25)); then
      # shellcheck disable=SC2034 # Read by the script that sources this one.
      java_home=$1
      return 0
    fi
  done <"$1/release"
  return 1
}

# Sets java_home to a home that has the tool $1 (java or javac), or says how to get one.
find_java() {
  local home
  for home in "${JAVA_HOME-}" /usr/lib/jvm/*25* /usr/lib/jvm/* /opt/java/* /opt/*jdk* \
    "${HOME-}"/.sdkman/candidates/java/* "${HOME-}"/.jdks/*; do
    try_java_home "$home" "$1" && return 0
  done
  if home=$(command -v "$1") && home=$(readlink -f "$home"); then
    try_java_home "${home%/bin/*}" "$1" && return 0
  fi
  cat >&2 <<END
ratchet: found no '$1' from Java 25 or later. Install one, for example with
    sudo apt-get install openjdk-25-jdk-headless      (Debian 13, Ubuntu 24.04)
    sudo dnf install java-25-openjdk-devel            (Fedora, RHEL)
    sdk install java 25-tem                           (SDKMAN)
or unpack Eclipse Temurin 25 anywhere and set JAVA_HOME to it.
END
  return 1
}
