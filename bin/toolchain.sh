# shellcheck shell=bash
# Sourced by the scripts in this directory. Finds a JDK 25 and Maven, and installs whichever is
# missing into .toolchain/.

PROJECT_DIRECTORY=$(cd "$(dirname "${BASH_SOURCE[0]}")/.." && pwd)
TOOLCHAIN_DIRECTORY=$PROJECT_DIRECTORY/.toolchain
BUILD_DIRECTORY=$PROJECT_DIRECTORY/.build
MAVEN_VERSION=3.9.16
MAVEN_CHECKSUM=sha512:831a8591fe20c8243b1dbe7d71e3244f31d1665b0804b2e825e38cbbe5ce0cafb8338851f90780735568773e0a6cd07bbec107cda0b896b008b861075358b6f6
JDK_VERSION=25.0.5+8
JDK_X64_CHECKSUM=sha256:68982529869257d0ee6b824ec5aa270ff8b118bb438670da0b97ebdab178d7fb
JDK_AARCH64_CHECKSUM=sha256:bb5b2ded252f21c6090cf780b0a408ad0d83bbb557e702955643557f13231880

# Prints the home directory of a JDK 25, or fails.
find_jdk() {
  local candidate default_home=""
  if command -v javac >/dev/null; then
    default_home=$(dirname "$(dirname "$(readlink -f "$(command -v javac)")")")
  fi
  for candidate in "${JAVA_HOME:-}" "$default_home" "$TOOLCHAIN_DIRECTORY"/jdk{,/lib/jvm} \
    /usr/lib/jvm/* /opt/java/* "${HOME:-}"/.sdkman/candidates/java/* "${HOME:-}"/.jdks/*; do
    if [[ -x $candidate/bin/javac ]] && grep -qs '^JAVA_VERSION="25[."]' "$candidate/release"; then
      echo "$candidate"
      return
    fi
  done
  return 1
}

# Unpacks the tar.gz archive at URL $1 as directory $2, which appears only when it is complete.
# Fails unless the archive has checksum $3, given as ALGORITHM:HEX.
download_archive() {
  local algorithm=${3%%:*} digest
  mkdir -p "$(dirname "$2")"
  curl --fail --silent --show-error --location --output "$2.tar.gz" "$1" || return
  digest=$("${algorithm}sum" <"$2.tar.gz")
  if [[ $algorithm:${digest%% *} != "$3" ]]; then
    rm "$2.tar.gz"
    echo "$1 has checksum $algorithm:${digest%% *}, expected $3" >&2
    return 1
  fi
  rm -rf "$2.partial"
  mkdir -p "$2.partial"
  tar -xzf "$2.tar.gz" -C "$2.partial" --strip-components=1
  rm "$2.tar.gz"
  mv "$2.partial" "$2"
}

install_jdk() {
  echo "No JDK 25 found; installing one into $TOOLCHAIN_DIRECTORY/jdk" >&2
  rm -rf "$TOOLCHAIN_DIRECTORY/jdk"
  if command -v micromamba >/dev/null; then
    micromamba create --yes --quiet --prefix "$TOOLCHAIN_DIRECTORY/jdk" --override-channels \
      --channel conda-forge 'openjdk=25' >&2
  else
    local architecture checksum
    case $(uname -sm) in
      "Linux x86_64") architecture=x64 checksum=$JDK_X64_CHECKSUM ;;
      "Linux aarch64") architecture=aarch64 checksum=$JDK_AARCH64_CHECKSUM ;;
      *)
        echo "No JDK download is defined for $(uname -sm); set JAVA_HOME to a JDK 25" >&2
        return 1
        ;;
    esac
    download_archive \
      "https://github.com/adoptium/temurin25-binaries/releases/download/jdk-${JDK_VERSION/+/%2B}/OpenJDK25U-jdk_${architecture}_linux_hotspot_${JDK_VERSION/+/_}.tar.gz" \
      "$TOOLCHAIN_DIRECTORY/jdk" "$checksum"
  fi
}

# Prints the Maven on the PATH, or else the one in .toolchain/. It skips a checkout's bin/mvn, which
# would call itself.
find_maven() {
  local candidate
  while read -r candidate; do
    if [[ ! -f $(dirname "$(readlink -f "$candidate")")/toolchain.sh ]]; then
      echo "$candidate"
      return
    fi
  done < <(type -ap mvn)
  echo "$TOOLCHAIN_DIRECTORY/maven/bin/mvn"
}

# Runs Maven on the project with the given arguments.
run_maven() {
  local maven
  maven=$(find_maven)
  if [[ ! -x $maven ]]; then
    echo "No Maven found; installing it into $TOOLCHAIN_DIRECTORY/maven" >&2
    download_archive \
      "https://repo.maven.apache.org/maven2/org/apache/maven/apache-maven/$MAVEN_VERSION/apache-maven-$MAVEN_VERSION-bin.tar.gz" \
      "$TOOLCHAIN_DIRECTORY/maven" "$MAVEN_CHECKSUM"
  fi
  (cd "$PROJECT_DIRECTORY" && "$maven" --batch-mode --no-transfer-progress "$@")
}

# Succeeds if .build/$1 is newer than every POM and every file under directory $2 of a module.
is_build_current() {
  local timestamp=$BUILD_DIRECTORY/$1/.timestamp
  [[ -f $timestamp && -z $(find "$PROJECT_DIRECTORY"/{pom.xml,*/pom.xml,*/"$2"} -newer "$timestamp" -print -quit) ]]
}

# Unless .build/$1 is current, replaces it with what function $3 copies to the directory that it is
# passed. Programs run from that copy, so that a later Maven run does not disturb them.
build_if_outdated() {
  if is_build_current "$1" "$2"; then return; fi
  mkdir -p "$BUILD_DIRECTORY"
  (
    flock 9
    if is_build_current "$1" "$2"; then exit 0; fi
    echo "Building $1..."
    cd "$PROJECT_DIRECTORY" || exit
    rm -rf .build/staging
    mkdir .build/staging
    touch .build/staging/.timestamp
    "$3" .build/staging
    rm -rf ".build/$1"
    mv .build/staging ".build/$1"
  ) 9>"$BUILD_DIRECTORY/lock" </dev/null >&2
}

# Builds the distribution in directory $1, with the jars of module $2 in its subdirectory $2-lib.
build_installation() {
  rm -rf cli/target/revmirror-*-bin "$2"/target/{lib,revmirror-*.jar}
  run_maven --quiet --threads 1C --projects "$2" --also-make -DskipTests package
  cp -R cli/target/revmirror-*-bin/revmirror-*/. "$1"
  cp -R "$2/target/lib" "$1/$2-lib"
  cp "$2/target/revmirror-$2"-*.jar "$1/$2-lib"
  "$1/bin/revmirror" archive-classes --commands-only
}

# Creates the nodes' AOT cache in installation .build/$1, unless it exists or
# REVMIRROR_SKIP_TRAINING is set. That takes longer than a build, so only measurements wait for it,
# and not on a machine so small that it would take minutes.
ensure_aot_cache() {
  if [[ -n ${REVMIRROR_SKIP_TRAINING:-} ]] || (($(nproc) < 8)); then return; fi
  (
    flock 9
    if ! compgen -G "$BUILD_DIRECTORY/$1/lib/server-*.aot" >/dev/null; then
      "$BUILD_DIRECTORY/$1/bin/revmirror" archive-classes 9>&-
    fi
  ) 9>"$BUILD_DIRECTORY/lock" </dev/null >&2
}

if ! JAVA_HOME=$(find_jdk); then
  install_jdk
  JAVA_HOME=$(find_jdk)
fi
export JAVA_HOME
