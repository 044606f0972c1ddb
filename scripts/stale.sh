# shellcheck shell=bash
# Succeeds when the checkout at $1 needs a build. Directories count too, so a deleted file is noticed.
build_is_stale() {
  [[ ! -f $1/build/.stamp || -n $(find "$1"/pom.xml "$1"/{,testing/}*/{pom.xml,src/main} "$1"/packaging "$1"/scripts/build \
    -newer "$1/build/.stamp" -print -quit) ]]
}
